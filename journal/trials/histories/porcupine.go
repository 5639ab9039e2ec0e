// Porcupine on rows of client, call, return, key, r|w|c, value and old; a return of -1 is unknown.
// Usage: porcupine SECONDS FILE... It prints one answer a file.
package main

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

type input struct {
	kind            byte
	key, value, old int
	unknown         bool
}

var model = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		places := map[int]int{}
		var parts [][]porcupine.Operation
		for _, op := range history {
			key := op.Input.(*input).key
			if _, known := places[key]; !known {
				places[key] = len(parts)
				parts = append(parts, nil)
			}
			parts[places[key]] = append(parts[places[key]], op)
		}
		return parts
	},
	Init: func() interface{} { return 0 },
	Step: func(state, in, _ interface{}) (bool, interface{}) {
		op, held := in.(*input), state.(int)
		switch op.kind {
		case 'r':
			return held == op.value, state
		case 'w':
			return true, op.value
		}
		if held == op.old {
			return true, op.value
		}
		return op.unknown, state
	},
}

func main() {
	seconds, _ := strconv.Atoi(os.Args[1])
	for _, file := range os.Args[2:] {
		text, err := os.ReadFile(file)
		if err != nil {
			panic(err)
		}
		var history []porcupine.Operation
		for _, line := range bytes.Split(bytes.TrimSpace(text), []byte("\n")) {
			cells := bytes.Fields(line)
			if len(cells) == 0 {
				continue
			}
			number := func(at int) int { n, _ := strconv.Atoi(string(cells[at])); return n }
			op := porcupine.Operation{ClientId: number(0), Call: int64(number(1)), Return: int64(number(2))}
			op.Input = &input{cells[4][0], number(3), number(5), number(6), op.Return < 0}
			if op.Return < 0 {
				op.Return = math.MaxInt64
			}
			history = append(history, op)
		}
		fmt.Println(file, porcupine.CheckOperationsTimeout(model, history, time.Duration(seconds)*time.Second))
	}
}
