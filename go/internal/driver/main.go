// Drives the Go library. See conformance/README.md.
package main

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"os"
	"strconv"
	"strings"

	"cutcheck"
)

func main() {
	var log *cutcheck.Log
	var parts [][]string
	describe := func(e *cutcheck.Event) {
		for _, part := range parts {
			add(e, part)
		}
	}
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<30)
	for lines.Scan() {
		var err error
		switch words := strings.Fields(lines.Text()); words[0] {
		case "open":
			log, err = cutcheck.Open(os.Args[1], text(words[1]), describe)
		case "resume":
			log, err = cutcheck.Resume(os.Args[1], text(words[1]), describe)
		case "ping":
		case "event":
			err = log.Event(describe)
		case "close":
			err = log.Close()
		case "seal":
			err = cutcheck.Seal(os.Args[1])
		case "spin":
			err = spin(log, number(words[1]))
		default:
			parts = append(parts, words)
			continue
		}
		if parts = nil; err == nil {
			fmt.Println("ok")
		} else {
			fmt.Println("error", err)
		}
	}
}

func add(e *cutcheck.Event, part []string) {
	switch part[0] {
	case "at":
		e.At(number(part[1]))
	case "label":
		e.Label(text(part[1]))
	case "set":
		e.Set(text(part[1]), value(part[2]))
	case "put":
		e.Put(text(part[1]), value(part[2]), value(part[3]))
	case "remove":
		e.Remove(text(part[1]), value(part[2]))
	case "declare":
		e.Declare(text(part[1]))
	case "clear":
		e.Clear(text(part[1]))
	case "field":
		e.Field(text(part[1]), value(part[2]))
	case "recv":
		e.Receive(text(part[1]))
	case "again":
		e.ReceiveAgain(text(part[1]))
	case "send":
		if part[1] == "s" {
			e.Send(text(part[2]))
		} else {
			e.SendAs(text(part[1]), text(part[2]))
		}
	}
}

func spin(log *cutcheck.Log, first int64) error {
	for n := first; ; n++ {
		letters := int(n % 50)
		if n%4000 == 1 {
			letters = 300_000
		}
		err := log.Event(func(e *cutcheck.Event) { e.Label(strings.Repeat("l", letters)).Set("x", n) })
		if err != nil {
			return err
		}
		fmt.Print(".")
	}
}

func value(word string) any {
	switch word[0] {
	case 'i':
		return number(word[1:])
	case 'b':
		return word == "b1"
	}
	return text(word)
}

func number(word string) int64 {
	return must(strconv.ParseInt(word, 10, 64))
}

func text(word string) string {
	return string(must(hex.DecodeString(word[1:])))
}

func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}
