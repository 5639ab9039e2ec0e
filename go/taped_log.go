package cutcheck

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

const (
	fileHeader = "\x89CUT\r\n\x00\x01\x00"
	frameSize  = 8 // A block's length and checksum.

	flagInit, flagEnd, flagOpen = 1, 2, 4

	emptyLogSize = 22 // A header, and a block with nothing in it.
)

// A position is a place between two blocks.
type position struct {
	size, events int64
	checksum     uint32
}

// A tapedLog puts each event on the tape at once, and in the file when the tape is full. It changes
// the file only under its lock, and only while there is a tape that tells where that may be torn.
type tapedLog struct {
	path           string
	tape           *os.File // Or nil, if the file is whole.
	tapeSize       int64
	inFile, onTape position
	block          openBlock
	encoder        encoder
	buffer, record []byte
}

var errTaken = errors.New("it was sealed or resumed while it was being written")

func openTapedLog(path string, mayExist bool) (*tapedLog, error) {
	if !exists(path) || !mayExist {
		// Closing a file that exists would give up a lock that this program holds on it.
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err == nil {
			err = file.Close()
		}
		if err != nil && !(mayExist && os.IsExist(err)) {
			return nil, err
		}
	}
	t := &tapedLog{path: path}
	return t, locked(path, func(file *os.File, size int64) error {
		if size == 0 && !mayExist { // Any tape is that of a log which was deleted.
			if _, err := takeTape(path); err != nil {
				return err
			}
			return removeTape(path)
		}
		return t.findEnd(file, size)
	})
}

// findEnd seals what an earlier life of the process has written, and removes its end. One that was
// killed before its initial state was whole leaves the log to start anew.
func (t *tapedLog) findEnd(file *os.File, size int64) error {
	walked, err := sealLog(file, size)
	switch {
	case err != nil:
		return err
	case walked.at.size == emptyLogSize && walked.at.events == 0 && walked.flags == 0:
	case walked.flags&flagEnd == 0:
		t.inFile = walked.at
		return nil
	case walked.flags != flagEnd || walked.before.events != walked.at.events:
		return fmt.Errorf("%s was not written by one of these libraries", t.path)
	default:
		t.inFile = walked.before
	}
	return file.Truncate(t.inFile.size)
}

func (t *tapedLog) endInit() error {
	if err := t.block.mergePatches(true); err != nil {
		return err
	}
	return t.appendAlone(initialState, flagInit)
}

func (t *tapedLog) endEvent() error {
	if err := t.block.mergePatches(false); err != nil {
		return err
	}
	if t.tape == nil {
		if err := t.owning(t.startTape); err != nil {
			return err
		}
	}
	t.record = appendRecord(t.record[:0], t.encode(lastEvent, 0, &t.onTape))
	if t.tapeSize+int64(len(t.record)) > tapeSize {
		return t.appendAlone(lastEvent, 0)
	}
	if _, err := t.tape.Write(t.record); err != nil {
		return err
	}
	t.tapeSize += int64(len(t.record))
	t.block.endEvent()
	return t.requireOwnTape()
}

// requireOwnTape succeeds only if whoever seals the log will see all that is on the tape.
func (t *tapedLog) requireOwnTape() error {
	size, err := t.tape.Seek(0, io.SeekEnd)
	if err == nil && size != t.tapeSize {
		return errTaken
	}
	return err
}

// owning calls the function under the lock, if the log is as this writer has left it.
func (t *tapedLog) owning(change func(*os.File) error) error {
	return locked(t.path, func(file *os.File, size int64) error {
		if size != t.inFile.size || exists(t.path+".tape") != (t.tape != nil) {
			return errTaken
		}
		if t.tape != nil {
			if err := t.requireOwnTape(); err != nil {
				return err
			}
		}
		return change(file)
	})
}

func (t *tapedLog) startTape(file *os.File) (err error) {
	t.onTape = t.inFile
	records := appendRecord(nil, t.encode(noEvent, flagOpen, &t.onTape))
	records = appendRecord(records, t.encode(noEvent, 0, &t.onTape))
	if t.tape, err = createTape(t.path, t.inFile.size, records); err != nil {
		return err
	}
	t.tapeSize = tapeHeaderSize + int64(len(records))
	return t.append(file, noEvent, flagOpen)
}

// appendAlone moves the tape's events to the file, and adds a block after them.
func (t *tapedLog) appendAlone(p part, flags byte) error {
	return t.owning(func(file *os.File) (err error) {
		if t.tape != nil {
			if err = t.append(file, endedEvents, 0); err == nil {
				err = t.dropTape()
			}
		}
		if err == nil {
			t.tape, err = createTape(t.path, t.inFile.size, nil)
		}
		if err == nil {
			err = t.append(file, p, flags)
		}
		if err != nil {
			return err
		}
		t.block.clear()
		if err = t.dropTape(); err != nil || flags == flagEnd {
			return err
		}
		return t.startTape(file)
	})
}

func (t *tapedLog) dropTape() error {
	t.release()
	return removeTape(t.path)
}

// isLost says whether its files were deleted or put back. One who takes the log over adds to the tape.
func (t *tapedLog) isLost() bool {
	info, err := os.Stat(t.path)
	isChanged := err != nil || info.Size() != t.inFile.size || !exists(t.path+".tape")
	size, _ := t.tape.Seek(0, io.SeekEnd)
	return err != nil || size < t.tapeSize || size == t.tapeSize && isChanged
}

// spoil gets the run rejected though its folder is out of reach.
func (t *tapedLog) spoil() {
	if t.tape != nil {
		_, _ = t.tape.Write(make([]byte, tapeHeaderSize))
	}
}

// end leaves alone a log that another has sealed or resumed.
func (t *tapedLog) end() error {
	if err := t.appendAlone(noEvent, flagEnd); err != errTaken {
		return err
	}
	return nil
}

func (t *tapedLog) release() {
	if t.tape != nil {
		_ = t.tape.Close()
		t.tape = nil
	}
}

func (t *tapedLog) append(file *os.File, p part, flags byte) error {
	at := t.inFile.size
	_, err := file.WriteAt(t.encode(p, flags, &t.inFile), at)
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
