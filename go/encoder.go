package cutcheck

import (
	"encoding/binary"
	"math/bits"
)

// A part says which events of an openBlock are written.
type part int

const (
	noEvent part = iota
	endedEvents
	lastEvent
	initialState
)

// An encoder writes the strings and columns of a block. docs/column-logs.md has the bytes.
type encoder struct {
	out      []byte
	lane     []int64
	strings  []string
	counters []int64          // By a prefix's index.
	indexes  map[string]int64 // Nil for a short event, whose strings may as well repeat.
}

func (e *encoder) appendPart(body []byte, b *openBlock, p part) []byte {
	e.out, e.strings, e.counters, e.indexes = e.out[:0], e.strings[:0], e.counters[:0], nil
	columns := b.touched
	if p == endedEvents {
		columns, e.indexes = b.used, map[string]int64{}
	} else if p == noEvent {
		columns = nil
	}
	for _, c := range columns {
		switch {
		case p == endedEvents:
			e.column(c, c.entries[:c.earlier], 0)
		case p == initialState:
			e.column(c, c.entries, 1)
		case c.kind == kindField:
			e.column(c, c.entries[c.earlier:], b.messages)
		default:
			e.column(c, c.entries[c.earlier:], b.events)
		}
	}
	body, e.out = e.out, binary.AppendUvarint(body, uint64(len(e.strings)))
	for _, text := range e.strings {
		e.lane = append(e.lane, int64(len(text)))
	}
	e.plain()
	for _, text := range e.strings {
		e.out = append(e.out, text...)
	}
	body, e.out = append(binary.AppendUvarint(e.out, uint64(len(columns))), body...), body
	return body
}

func (e *encoder) column(c *column, entries []entry, ownersLeftOut int32) {
	typ := c.typ
	if c.kind == kindMap {
		typ = untyped
		for i := range entries {
			if entries[i].form&^stringKey == opPut {
				typ = c.typ
			}
		}
	}
	e.out = append(e.out, c.kind, typ)
	if c.kind >= kindField {
		e.out = binary.AppendUvarint(e.out, uint64(e.index(c.name)))
	}
	e.out = binary.AppendUvarint(e.out, uint64(len(entries)))
	previous := ownersLeftOut
	for i := range entries {
		e.lane = append(e.lane, int64(entries[i].owner-previous))
		previous = entries[i].owner
	}
	e.plain()
	switch c.kind {
	case kindLabel:
		e.values(entries, stringType, anyForm, false)
	case kindSend:
		e.ids(entries)
		e.values(entries, stringType, anyForm, false)
	case kindReceive, kindReceiveAgain:
		e.ids(entries)
	case kindMap:
		for i := range entries {
			e.lane = append(e.lane, int64(entries[i].form))
		}
		e.plain()
		e.values(entries, integerType, 1<<opPut|1<<opRemove, true)
		e.values(entries, stringType, (1<<opPut|1<<opRemove)<<stringKey, true)
		e.values(entries, typ, 1<<opPut|1<<(opPut+stringKey), false)
	default:
		e.values(entries, typ, anyForm, false)
	}
}

const anyForm = 0xFF

// values writes a lane of the values or keys of those entries whose form has its bit set.
func (e *encoder) values(entries []entry, typ, forms byte, ofKeys bool) {
	for i := range entries {
		if forms>>entries[i].form&1 == 0 {
			continue
		}
		value := &entries[i].value
		if ofKeys {
			value = &entries[i].key
		}
		if typ == stringType {
			e.lane = append(e.lane, e.index(value.text))
		} else {
			e.lane = append(e.lane, value.number)
		}
	}
	if typ == integerType {
		e.delta()
	} else {
		e.plain()
	}
}

func (e *encoder) ids(entries []entry) {
	for i := range entries {
		if entries[i].form == splitID {
			e.lane = append(e.lane, 1+e.index(entries[i].key.text))
		} else {
			e.lane = append(e.lane, 0)
		}
	}
	forms := append(make([]int64, 0, 4), e.lane...)
	e.plain()
	for i, form := range forms {
		if form > 0 {
			e.lane = append(e.lane, zigzag(entries[i].key.number-e.counters[form-1]))
			e.counters[form-1] = entries[i].key.number
		}
	}
	e.plain()
	for i, form := range forms {
		if form > 0 {
			e.counters[form-1] = 0
		} else {
			e.lane = append(e.lane, int64(len(entries[i].key.text)))
		}
	}
	e.plain()
	for i, form := range forms {
		if form == 0 {
			e.out = append(e.out, entries[i].key.text...)
		}
	}
}

func (e *encoder) index(text string) int64 {
	if e.indexes != nil {
		if index, ok := e.indexes[text]; ok {
			return index
		}
		e.indexes[text] = int64(len(e.strings))
	}
	e.strings, e.counters = append(e.strings, text), append(e.counters, 0)
	return int64(len(e.strings) - 1)
}

// plain writes the lane, and empties it.
func (e *encoder) plain() {
	if len(e.lane) > 0 {
		least := e.lane[0]
		for _, value := range e.lane {
			if value < least {
				least = value
			}
		}
		for i := range e.lane {
			e.lane[i] -= least
		}
		e.planes(least)
	}
}

// delta writes the lane, and empties it.
func (e *encoder) delta() {
	if len(e.lane) > 0 {
		start, previous := e.lane[0], e.lane[0]
		for i, value := range e.lane {
			e.lane[i], previous = zigzag(value-previous), value
		}
		e.planes(start)
	}
}

func (e *encoder) planes(start int64) {
	var all int64
	for _, offset := range e.lane {
		all |= offset
	}
	width := (bits.Len64(uint64(all)) + 7) / 8
	out := append(binary.AppendVarint(e.out, start), byte(width))
	for plane := 0; plane < width; plane++ {
		for _, offset := range e.lane {
			out = append(out, byte(offset>>(8*plane)))
		}
	}
	e.out, e.lane = out, e.lane[:0]
}

func zigzag(value int64) int64 {
	return value<<1 ^ value>>63
}
