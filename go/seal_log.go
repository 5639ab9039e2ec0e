package cutcheck

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
)

// A walk is where a log's blocks have led: after the last one, and before it.
type walk struct {
	at, before position
	flags      byte
}

// sealLog moves the events of a locked log's tape, if it has one, into the file.
func sealLog(file *os.File, size int64) (w walk, err error) {
	path := file.Name()
	data, err := takeTape(path)
	ofFile, tail, t := size, []byte(nil), tape{}
	if err == nil && len(data) > 0 {
		if t, err = parseTape(path, data); err == nil && (t.base < 0 || t.base > size) {
			err = damaged(path)
		}
		if err == nil {
			ofFile, tail, err = t.join(file, size)
		}
	}
	if err != nil {
		return w, err
	}
	whole := io.MultiReader(io.NewSectionReader(file, 0, ofFile), bytes.NewReader(tail))
	if !w.over(bufio.NewReader(whole), ofFile+int64(len(tail))) || w.at.events < t.events {
		return w, damaged(path)
	}
	if w.at.size == 0 {
		tail = new(tapedLog).encode(noEvent, 0, &w.at)
	}
	if ofFile < size {
		err = file.Truncate(ofFile)
	}
	if err == nil {
		_, err = file.WriteAt(tail, ofFile)
	}
	if err == nil {
		err = removeTape(path)
	}
	return w, err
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
		events := eventsAfter(body)
		if err != nil || checksum != binary.LittleEndian.Uint32(frame[4:]) || events < 0 {
			return false
		}
		w.before, w.flags = w.at, body[0]
		w.at = position{w.at.size + frameSize + length, events, checksum}
	}
	return w.flags&flagOpen == 0
}
