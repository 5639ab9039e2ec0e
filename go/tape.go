package cutcheck

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// The tape of docs/column-logs.md, which is only ever appended to.
const (
	tapeMagic      = "\x89CTP\r\n\x00\x02"
	olderTapeMagic = "\x89CTP\r\n\x00\x01"
	tapeHeaderSize = 16
	tapeSize       = 256 << 10
	taken          = 0xFF
)

// A tape is what that file says: the size of the log when it was started, and the blocks that follow.
type tape struct {
	base   int64
	blocks []byte
	events int64 // Those of the log, up to the last of these blocks.
}

func appendRecord(data, block []byte) []byte {
	data = binary.LittleEndian.AppendUint32(append(data, '['), ^binary.LittleEndian.Uint32(block))
	return append(append(data, block...), ']')
}

func createTape(log string, base int64, records []byte) (*os.File, error) {
	file, err := os.OpenFile(log+".tape", os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	header := binary.LittleEndian.AppendUint64([]byte(tapeMagic), uint64(base))
	if _, err = file.Write(append(header, records...)); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

func removeTape(log string) error {
	if err := os.Remove(log + ".tape"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// takeTape returns a tape's bytes, if there is one, after telling its writer that it is too late.
func takeTape(log string) ([]byte, error) {
	file, err := os.OpenFile(log+".tape", os.O_RDWR|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write([]byte{taken}); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
	for len(data) > 0 && data[len(data)-1] == taken {
		data = data[:len(data)-1]
	}
	return data, err
}

func parseTape(log string, data []byte) (t tape, err error) {
	if bytes.HasPrefix(data, []byte(olderTapeMagic)) {
		return t, fmt.Errorf("%s.tape is from cutcheck 4.0: seal its folder with that library, or copy it with `cutcheck convert --to columns`", log)
	}
	if len(data) < tapeHeaderSize || !bytes.HasPrefix(data, []byte(tapeMagic)) {
		return t, damaged(log)
	}
	t.base = int64(binary.LittleEndian.Uint64(data[len(tapeMagic):]))
	for rest := data[tapeHeaderSize:]; len(rest) >= 9 && rest[0] != taken; {
		length := binary.LittleEndian.Uint32(rest[5:])
		if rest[0] != '[' || binary.LittleEndian.Uint32(rest[1:]) != ^length || length == 0 {
			return t, damaged(log)
		}
		end := 5 + frameSize + int64(length)
		if end >= int64(len(rest)) {
			break // Its call never returned.
		}
		if rest[end] != ']' {
			return t, damaged(log)
		}
		t.blocks, t.events = append(t.blocks, rest[5:end]...), eventsAfter(rest[5+frameSize:end])
		rest = rest[end+1:]
	}
	return t, nil
}

// join says how many of the file's bytes count, and which blocks follow them. The tape is spent if
// the file ends with one whole block that is not the tape's, and stale if more follows that.
func (t tape) join(file *os.File, size int64) (ofFile int64, tail []byte, err error) {
	start := t.base
	if start == 0 {
		start = int64(len(fileHeader))
	}
	found := make([]byte, len(t.blocks)+frameSize)
	count, err := file.ReadAt(found, start)
	if err != nil && err != io.EOF {
		return 0, nil, err
	}
	var at int64
	for at+frameSize <= int64(count) {
		end := at + frameSize + int64(binary.LittleEndian.Uint32(found[at:]))
		if start+end > size {
			break
		}
		if end > int64(len(t.blocks)) || !bytes.Equal(found[at:end], t.blocks[at:end]) {
			if start+end != size {
				return 0, nil, damaged(file.Name())
			}
			return size, nil, nil
		}
		at = end
	}
	return t.base + at, t.blocks[at:], nil
}

// eventsAfter gives the number of a log's events up to the end of a block, or -1.
func eventsAfter(body []byte) int64 {
	before, skipped := binary.Uvarint(body[1:])
	if skipped <= 0 {
		return -1
	}
	events, _ := binary.Uvarint(body[1+skipped:])
	return int64(before + events)
}

func damaged(log string) error {
	return fmt.Errorf("%s is damaged or cut short, or its tape is damaged or missing, or is left over from an earlier copy and must be removed", log)
}
