package cutcheck

import (
	"fmt"
	"unicode/utf8"
)

// The numbers of docs/column-logs.md.
const (
	kindTime, kindLabel, kindSend, kindReceive, kindReceiveAgain = 0, 2, 4, 5, 6
	kindField, kindVariable, kindMap                             = 7, 8, 9

	integerType, booleanType, stringType, untyped = 0, 1, 2, 3

	opPut, opRemove, opClear, opDeclare = 0, 1, 4, 5
	stringKey                           = 2 // Is added to opPut or opRemove.

	splitID = 1
)

type scalar struct {
	text   string
	number int64
}

type entry struct {
	value scalar // Or a message's destination.
	key   scalar // Or an id: whole, or its prefix and counter.
	owner int32
	form  byte // A map's operation, or splitID.
}

type column struct {
	kind, typ byte
	name      string
	entries   []entry
	earlier   int // How many of them belong to events that have ended.
}

// An openBlock has the events that are not in the file yet, and the one that is being described.
type openBlock struct {
	unnamed           [kindField]*column
	fields, variables map[string]*column
	used, touched     []*column // By the ended events, and by the one being described.
	events, messages  int32     // Of the ended events.
	isOfANewLog       bool      // Whether every event of the log has passed through this block.
}

func (b *openBlock) add(kind byte, name string, typ byte, it entry) error {
	c := b.column(kind, name, typ)
	if c.typ == untyped {
		c.typ = typ
	}
	if c.kind != kind || c.typ != typ && typ != untyped {
		return fmt.Errorf("%s had another type", name)
	}
	it.owner = b.events + 1
	if kind == kindField {
		it.owner = int32(len(b.unnamed[kindSend].entries))
	}
	last := len(c.entries) - 1
	mayRepeat := kind == kindMap || kind >= kindSend && kind <= kindReceiveAgain
	if last < c.earlier {
		if !utf8.ValidString(name) {
			return fmt.Errorf("%q is not UTF-8", name)
		}
		b.touched = insertByKind(b.touched, c)
	} else if !mayRepeat && c.entries[last].owner == it.owner {
		c.entries = c.entries[:last]
	}
	c.entries = append(c.entries, it)
	return nil
}

func (b *openBlock) column(kind byte, name string, typ byte) *column {
	if kind < kindField {
		if b.unnamed[kind] == nil {
			b.unnamed[kind] = &column{kind: kind}
		}
		return b.unnamed[kind]
	}
	if b.fields == nil {
		b.fields, b.variables = map[string]*column{}, map[string]*column{}
	}
	named := b.variables
	if kind == kindField {
		named = b.fields
	}
	c := named[name]
	if c == nil {
		c = &column{kind: kind, typ: typ, name: name}
		named[name] = c
	}
	return c
}

func insertByKind(columns []*column, c *column) []*column {
	columns = append(columns, c)
	for i := len(columns) - 1; i > 0 && columns[i-1].kind > c.kind; i-- {
		columns[i], columns[i-1] = columns[i-1], c
	}
	return columns
}

// mergePatches leaves the event that is being described with one entry for each key of a map.
func (b *openBlock) mergePatches(isInit bool) error {
	for _, c := range b.touched {
		if c.kind != kindMap || len(c.entries) == c.earlier+1 {
			continue
		}
		given := c.entries[c.earlier:]
		merged := given[:1]
		places := map[entry]int{}
		for _, it := range given {
			key := entry{key: it.key, form: it.form & stringKey}
			place, isRepeated := places[key]
			switch {
			case it.form == opDeclare:
			case it.form == opClear:
				merged, places = append(merged[:0], it), map[entry]int{}
			case merged[0].form == opClear:
				return fmt.Errorf("one event empties %s and then changes a key of it", c.name)
			case isRepeated:
				merged[place] = it
			default:
				merged = append(merged[:len(places)], it)
				places[key] = len(merged) - 1
			}
		}
		c.entries = c.entries[:c.earlier+len(merged)]
	}
	// To empty a map that has no key only names it, which a run needs that never gives it one.
	for _, c := range b.touched {
		isEmpty := isInit || b.isOfANewLog && c.typ == untyped
		if c.kind == kindMap && isEmpty && c.entries[c.earlier].form == opClear {
			c.entries[c.earlier].form = opDeclare
		}
	}
	return nil
}

func (b *openBlock) endEvent() {
	for _, c := range b.touched {
		if c.earlier == 0 {
			b.used = insertByKind(b.used, c)
		}
		c.earlier = len(c.entries)
		if c.kind == kindSend {
			b.messages = int32(c.earlier)
		}
	}
	b.touched = b.touched[:0]
	b.events++
}

// clear drops every event. Columns keep their types.
func (b *openBlock) clear() {
	for _, c := range append(b.used, b.touched...) {
		c.entries, c.earlier = c.entries[:0], 0
	}
	b.used, b.touched = b.used[:0], b.touched[:0]
	b.events, b.messages = 0, 0
}
