package cutcheck

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	fileHeader = "\x89CUT\r\n\x00\x01\x00"
	frameSize  = 8 // A block's length and checksum.

	flagInit, flagEnd, flagOpen = 1, 2, 4

	tapeMagic                   = "\x89CTP\r\n\x00\x01"
	commitAt, takenAt, blocksAt = 8, 16, 24
	tapeSize                    = 256 << 10
)

// A position is a place between two blocks.
type position struct {
	size, events int64
	checksum     uint32
}

// A tapedLog puts each event on the tape at once, and in the file when the tape is full.
type tapedLog struct {
	path           string
	file           *os.File
	tape           []byte
	inFile, onTape position
	block          openBlock
	encoder        encoder
	buffer         []byte
}

func openTapedLog(path string, mayExist bool) (*tapedLog, error) {
	flags := os.O_RDWR | os.O_CREATE
	if !mayExist {
		flags |= os.O_EXCL
	}
	file, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return nil, err
	}
	t := &tapedLog{path: path, file: file}
	if err = t.findEnd(); err == nil {
		err = t.startTape()
	}
	if err != nil {
		t.release()
		return nil, err
	}
	return t, nil
}

// findEnd seals what an earlier life of the process has written, and removes its end.
func (t *tapedLog) findEnd() error {
	if info, err := t.file.Stat(); err != nil || info.Size() == 0 {
		return err
	}
	walked, err := sealLog(t.path)
	t.inFile = walked.at
	if err != nil || walked.flags&flagEnd == 0 {
		return err
	}
	if walked.flags != flagEnd || walked.before.events != walked.at.events {
		return fmt.Errorf("%s was not written by one of these libraries", t.path)
	}
	t.inFile = walked.before
	return t.file.Truncate(t.inFile.size)
}

func (t *tapedLog) startTape() error {
	if order := uint16(1); *(*byte)(unsafe.Pointer(&order)) != 1 {
		return errors.New("a tape needs a little-endian machine")
	}
	content := make([]byte, tapeSize)
	binary.LittleEndian.PutUint64(content[copy(content, tapeMagic):], uint64(t.inFile.size)<<24)
	if err := removeTape(t.path); err != nil {
		return err
	}
	file, err := os.OpenFile(t.path+".tape", os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.Write(content); err == nil {
		const access = syscall.PROT_READ | syscall.PROT_WRITE
		t.tape, err = syscall.Mmap(int(file.Fd()), 0, tapeSize, access, syscall.MAP_SHARED)
	}
	return err
}

func removeTape(log string) error {
	if err := os.Remove(log + ".tape"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (t *tapedLog) endInit() error {
	if err := t.block.mergePatches(); err != nil {
		return err
	}
	return t.appendAlone(initialState, flagInit)
}

func (t *tapedLog) endEvent() error {
	if err := t.block.mergePatches(); err != nil {
		return err
	}
	if t.isTaken() {
		return errTaken
	}
	committed := t.inFile
	if t.block.events == 0 {
		if err := t.append(noEvent, flagOpen); err != nil {
			return err
		}
		t.onTape = t.inFile
	}
	used := t.onTape.size - t.inFile.size
	block := t.encode(lastEvent, 0, &t.onTape)
	if blocksAt+used+int64(len(block)) > tapeSize {
		if t.block.events == 0 {
			t.inFile = committed // Overwrites the open block: a kill may leave just one uncommitted.
		} else if err := t.flush(); err != nil {
			return err
		}
		return t.appendAlone(lastEvent, 0)
	}
	copy(t.tape[blocksAt+used:], block)
	t.block.endEvent()
	return t.commit(used + int64(len(block)))
}

var errTaken = errors.New("it was sealed or resumed while it was being written")

// flush moves the ended events from the tape to the file.
func (t *tapedLog) flush() error {
	if err := t.append(endedEvents, 0); err != nil {
		return err
	}
	return t.commit(0)
}

func (t *tapedLog) appendAlone(p part, flags byte) error {
	if err := t.append(p, flags); err != nil {
		return err
	}
	t.block.clear()
	return t.commit(0)
}

// end leaves alone a log that another has sealed or resumed.
func (t *tapedLog) end() (err error) {
	if t.isTaken() {
		return nil
	}
	if t.block.events > 0 {
		err = t.flush()
	}
	if err == nil {
		err = t.append(noEvent, flagEnd)
	}
	if err == nil {
		err = removeTape(t.path)
	}
	return err
}

func (t *tapedLog) release() {
	_ = t.file.Close()
	if t.tape != nil {
		_ = syscall.Munmap(t.tape)
	}
}

func (t *tapedLog) append(p part, flags byte) error {
	at := t.inFile.size
	_, err := t.file.WriteAt(t.encode(p, flags, &t.inFile), at)
	return err
}

// encode returns the bytes that follow a position, with the header at the start, and moves past them.
func (t *tapedLog) encode(p part, flags byte, at *position) []byte {
	var events int64
	if p == endedEvents {
		events = int64(t.block.events)
	} else if p == lastEvent {
		events = 1
	}
	data := t.buffer[:0]
	if at.size == 0 {
		data = append(data, fileHeader...)
		at.checksum = crc32.ChecksumIEEE(data)
	}
	start := len(data)
	data = append(data, 0, 0, 0, 0, 0, 0, 0, 0, flags)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(at.events)), uint64(events))
	data = t.encoder.appendPart(data, &t.block, p)
	block := data[start:]
	length := uint32(len(block) - frameSize)
	binary.LittleEndian.PutUint32(block, length)
	binary.LittleEndian.PutUint32(block[4:], length) // So that one call covers length and body.
	checksum := crc32.Update(at.checksum, crc32.IEEETable, block[4:])
	binary.LittleEndian.PutUint32(block[4:], checksum)
	*at = position{at.size + int64(len(data)), at.events + events, checksum}
	t.buffer = data
	return data
}

func (t *tapedLog) commit(tapeBytes int64) error {
	atomic.StoreInt64((*int64)(unsafe.Pointer(&t.tape[commitAt])), t.inFile.size<<24|tapeBytes)
	if t.isTaken() {
		return errTaken
	}
	return nil
}

func (t *tapedLog) isTaken() bool {
	return atomic.LoadInt64((*int64)(unsafe.Pointer(&t.tape[takenAt]))) != 0
}
