package cutcheck

import (
	"strconv"
	"testing"
)

// The events of bench/LogCost.java. The cases in conformance/ are this library's tests.
func BenchmarkEvent(b *testing.B) {
	for name, describe := range map[string]func(*Event, int){
		"set":     func(e *Event, n int) { e.Set("n", n) },
		"map key": func(e *Event, n int) { e.Put("m", n%999, n) },
		"receive+set+send": func(e *Event, n int) {
			e.Receive("peer#"+strconv.Itoa(n)).Set("term", n).Send("peer")
			e.Field("kind", "append").Field("term", n)
		},
	} {
		b.Run(name, func(b *testing.B) {
			log, err := Open(b.TempDir(), "a", nil)
			for n := 0; err == nil && n < b.N; n++ {
				err = log.Event(func(e *Event) { describe(e, n) })
			}
			if err != nil || log.Close() != nil {
				b.Fatal(err)
			}
		})
	}
}
