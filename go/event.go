package cutcheck

import (
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"
)

// An Event takes the description of one event, or of the initial state. It is valid only inside the
// function that gets it. A value is an integer, a bool, a string, or a fmt.Stringer, which is
// written as its string. If a variable or key is given twice, the later value counts.
type Event struct {
	block      *openBlock
	idPrefix   string
	messages   int64
	isInit     bool
	hasTime    bool
	hasMessage bool
	refusal    error
}

// At gives the event its ts, in place of the time of day in milliseconds.
func (e *Event) At(time int64) *Event {
	e.hasTime = true
	if e.isInit {
		return e
	}
	return e.add(kindTime, "", integerType, entry{value: scalar{number: time}})
}

// Label gives the event a label, which witnesses show and queries can read.
func (e *Event) Label(label string) *Event {
	return e.add(kindLabel, "", integerType, entry{value: e.text(label)})
}

// Set gives a variable a value.
func (e *Event) Set(variable string, value any) *Event {
	typ, v := e.scalar(variable, value)
	return e.add(kindVariable, variable, typ, entry{value: v})
}

// Put gives a value to one key of a map. A key is an integer or a string.
func (e *Event) Put(variable string, key, value any) *Event {
	typ, v := e.scalar(variable, value)
	k, form := e.key(variable, key)
	return e.add(kindMap, variable, typ, entry{value: v, key: k, form: opPut + form})
}

// Remove removes one key of a map.
func (e *Event) Remove(variable string, key any) *Event {
	k, form := e.key(variable, key)
	return e.add(kindMap, variable, untyped, entry{key: k, form: opRemove + form})
}

// Clear empties a map. The same event can't then put or remove a key of it.
func (e *Event) Clear(variable string) *Event {
	return e.add(kindMap, variable, untyped, entry{form: opClear})
}

// Declare says that a variable is a map, and changes none of its keys.
func (e *Event) Declare(variable string) *Event {
	return e.add(kindMap, variable, untyped, entry{form: opDeclare})
}

// Send logs a message that is about to be sent, and returns the id that it must carry.
func (e *Event) Send(to string) string {
	e.messages++
	id := e.idPrefix + strconv.FormatInt(e.messages, 10)
	e.SendAs(id, to)
	return id
}

// SendAs is Send for a protocol that has ids which are unique in the run.
func (e *Event) SendAs(id, to string) *Event {
	message := e.id(id)
	message.value = e.text(to)
	e.hasMessage = true
	return e.add(kindSend, "", integerType, message)
}

// Field gives the latest message of this event a field, which queries can read.
func (e *Event) Field(name string, value any) *Event {
	if !e.hasMessage {
		return e.refuse("the field %s comes before any message", name)
	}
	typ, v := e.scalar(name, value)
	return e.add(kindField, name, typ, entry{value: v})
}

// Receive logs that a message has arrived for the first time.
func (e *Event) Receive(id string) *Event {
	return e.add(kindReceive, "", integerType, e.id(id))
}

// ReceiveAgain logs a duplicate of a message that an earlier event has received.
func (e *Event) ReceiveAgain(id string) *Event {
	return e.add(kindReceiveAgain, "", integerType, e.id(id))
}

func (e *Event) add(kind byte, name string, typ byte, it entry) *Event {
	if e.isInit && kind < kindVariable {
		return e.refuse("the initial state has only variables")
	}
	if e.refusal == nil {
		e.refusal = e.block.add(kind, name, typ, it)
	}
	return e
}

func (e *Event) refuse(format string, arguments ...any) *Event {
	if e.refusal == nil {
		e.refusal = fmt.Errorf(format, arguments...)
	}
	return e
}

func (e *Event) text(text string) scalar {
	if !utf8.ValidString(text) {
		e.refuse("%q is not UTF-8", text)
	}
	return scalar{text: text}
}

func (e *Event) scalar(name string, value any) (byte, scalar) {
	if stringer, ok := value.(fmt.Stringer); ok {
		return stringType, e.text(stringer.String())
	}
	switch v := reflect.ValueOf(value); {
	case v.CanInt():
		return integerType, scalar{number: v.Int()}
	case v.CanUint() && v.Uint() <= math.MaxInt64:
		return integerType, scalar{number: int64(v.Uint())}
	case v.Kind() == reflect.String:
		return stringType, e.text(v.String())
	case v.Kind() == reflect.Bool && v.Bool():
		return booleanType, scalar{number: 1}
	case v.Kind() == reflect.Bool:
		return booleanType, scalar{}
	}
	e.refuse("%s is %#v; a log holds only 64-bit integers, booleans and strings", name, value)
	return integerType, scalar{}
}

// key has one form for each text, so that 7 and "7" are seen to be the same.
func (e *Event) key(variable string, key any) (scalar, byte) {
	typ, k := e.scalar(variable, key)
	if typ == booleanType {
		k = scalar{text: strconv.FormatBool(k.number == 1)}
	} else if typ == integerType && (k.number < 0 || k.number >= 1e18) {
		k = scalar{text: strconv.FormatInt(k.number, 10)}
	} else if typ == integerType {
		return k, 0
	}
	if number, ok := plainNumber(k.text); ok {
		return scalar{number: number}, 0
	}
	return k, stringKey
}

func (e *Event) id(id string) entry {
	if id == "" {
		e.refuse("a message has no id")
	}
	digits := len(e.text(id).text)
	for digits > 0 && id[digits-1]-'0' <= 9 {
		digits--
	}
	// A UUID or a hash would give a prefix that is used once.
	looksRandom := len(id) >= 16 && strings.TrimLeft(id, "0123456789abcdefABCDEF-") == ""
	if counter, ok := plainNumber(id[digits:]); ok && !looksRandom {
		return entry{key: scalar{text: id[:digits], number: counter}, form: splitID}
	}
	return entry{key: scalar{text: id}}
}

// plainNumber reads from 1 to 18 digits, with no leading zero.
func plainNumber(digits string) (number int64, ok bool) {
	for i := 0; i < len(digits); i++ {
		if digits[i]-'0' > 9 {
			return 0, false
		}
		number = 10*number + int64(digits[i]-'0')
	}
	return number, len(digits) == 1 || len(digits) > 1 && len(digits) <= 18 && digits[0] != '0'
}
