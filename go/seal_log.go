package cutcheck

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
)

// A walk is where a log's blocks have led: after the last one, and before it.
type walk struct {
	at, before position
	flags      byte
}

// sealLog moves the events of a log's tape, if it has one, into the file.
func sealLog(path string) (w walk, err error) {
	tape, err := takeTape(path + ".tape")
	if err != nil {
		return w, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return w, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return w, err
	}
	damaged := fmt.Errorf("%s is damaged or cut short, or its tape is damaged or missing", path)
	ofFile, tail := size, []byte(nil)
	if len(tape) > 0 {
		if len(tape) < blocksAt || !bytes.HasPrefix(tape, []byte(tapeMagic)) {
			return w, damaged
		}
		commit := binary.LittleEndian.Uint64(tape[commitAt:])
		if blocksAt+commit&0xFFFFFF > uint64(len(tape)) {
			return w, damaged
		}
		ofFile, tail = int64(commit>>24), tape[blocksAt:blocksAt+commit&0xFFFFFF]
	}
	whole := io.MultiReader(io.NewSectionReader(file, 0, ofFile), bytes.NewReader(tail))
	if !w.over(bufio.NewReader(whole), ofFile+int64(len(tail))) || !mayCut(file, ofFile, size, tail) {
		return w, damaged
	}
	if w.at.size == 0 {
		tail = new(tapedLog).encode(noEvent, 0, &w.at)
	}
	if err = file.Truncate(ofFile); err == nil {
		_, err = file.WriteAt(tail, ofFile)
	}
	if err == nil {
		err = removeTape(path)
	}
	return w, err
}

func takeTape(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() >= blocksAt {
		if _, err := file.WriteAt([]byte{1}, takenAt); err != nil {
			return nil, err
		}
	}
	return io.ReadAll(file)
}

// over says whether so many bytes are none, or a header and sound blocks of which the last is not open.
func (w *walk) over(in io.Reader, size int64) bool {
	if size == 0 {
		return true
	}
	frame := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(in, frame); err != nil {
		return false
	}
	w.at = position{size: int64(len(frame)), checksum: crc32.ChecksumIEEE(frame)}
	w.flags = flagOpen
	for w.at.size < size {
		_, err := io.ReadFull(in, frame[:frameSize])
		length := int64(binary.LittleEndian.Uint32(frame))
		if err != nil || length == 0 || w.at.size+frameSize+length > size {
			return false
		}
		body := make([]byte, length)
		_, err = io.ReadFull(in, body)
		checksum := crc32.Update(w.at.checksum, crc32.IEEETable, frame[:4])
		checksum = crc32.Update(checksum, crc32.IEEETable, body)
		_, skipped := binary.Uvarint(body[1:])
		if err != nil || checksum != binary.LittleEndian.Uint32(frame[4:]) || skipped <= 0 {
			return false
		}
		events, _ := binary.Uvarint(body[1+skipped:])
		w.before, w.flags = w.at, body[0]
		w.at = position{w.at.size + frameSize + length, w.at.events + int64(events), checksum}
	}
	return w.flags&flagOpen == 0
}

// mayCut holds for what a killed writer leaves, at most one block, and a killed sealer, some of the tape.
func mayCut(file *os.File, place, size int64, tail []byte) bool {
	if place == 0 {
		place = int64(len(fileHeader))
	}
	excess := make([]byte, len(tail)+frameSize)
	count, _ := file.ReadAt(excess, place)
	return size-place <= frameSize+int64(binary.LittleEndian.Uint32(excess)) ||
		size-place == int64(count) && bytes.HasPrefix(tail, excess[:count])
}
