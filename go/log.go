// Package cutcheck writes the logs that cutcheck checks, as column logs. It needs Linux or macOS,
// and only the standard library.
//
//	a, err := cutcheck.Open("run", "a", func(e *cutcheck.Event) { e.Set("token", true) })
//	var id string // carry it in the real message
//	err = a.Event(func(e *cutcheck.Event) { id = e.Set("token", false).Send("b") })
//	err = a.Close()
//	err = cutcheck.Seal("run")
package cutcheck

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"
)

var processName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}$`)

// A Log holds one process's events, in one order whichever goroutines log them. Killing the process
// loses none whose call has returned. After an error it takes no more, and its run is rejected.
type Log struct {
	lock    sync.Mutex
	stem    string // The file's path, without its ending.
	file    *tapedLog
	event   Event
	failure error
	closed  bool
}

// Open starts a new log in the folder of a run. The function, which may be nil, gives the variables
// their values before any event.
func Open(folder, name string, initial func(*Event)) (*Log, error) {
	return start(folder, name, initial, false)
}

// Resume is Open for a process that may have been killed. If its log exists, that goes on with an
// event labelled "restart", which the function describes. What that leaves out keeps its value.
func Resume(folder, name string, state func(*Event)) (*Log, error) {
	return start(folder, name, state, true)
}

func start(folder, name string, state func(*Event), mayExist bool) (*Log, error) {
	stem, err := filepath.Abs(filepath.Join(folder, name))
	if err == nil {
		err = os.MkdirAll(folder, 0o777)
	}
	log := &Log{stem: stem}
	if !processName.MatchString(name) {
		err = fmt.Errorf("%q is no process name: it must match %v", name, processName)
		stem = filepath.Join(folder, "a misnamed log")
	} else if err == nil {
		err = log.openFile(mayExist)
	}
	if err != nil {
		markUnstarted(stem) // The caller may go on without the log.
		return nil, err
	}
	unmarkUnstarted(stem)
	isNew := log.file.inFile.size == 0
	log.file.block.isOfANewLog = isNew
	log.event = Event{block: &log.file.block, idPrefix: name + "#"}
	if !isNew {
		log.event.idPrefix += fmt.Sprint(log.file.inFile.events+1, ".")
	}
	err = log.write(isNew, func(e *Event) {
		if !isNew {
			e.Label("restart")
		}
		if state != nil {
			state(e)
		}
	})
	if err != nil {
		log.file.release()
		return nil, err
	}
	return log, nil
}

func (log *Log) openFile(mayExist bool) (err error) {
	if exists(log.stem + lacksAnEvent) {
		return fmt.Errorf("%s.cut lacks an event", log.stem)
	}
	log.file, err = openTapedLog(log.stem+".cut", mayExist)
	return err
}

// Event logs one event, all of which happens at once. The function describes it, and must not use
// the log itself. Call this while you hold the lock that guards the state, and before you send.
func (log *Log) Event(describe func(*Event)) error {
	return log.write(false, describe)
}

func (log *Log) write(isInit bool, describe func(*Event)) (err error) {
	log.lock.Lock()
	defer log.lock.Unlock()
	if log.failure != nil {
		return log.failure
	}
	err = errPanic
	defer func() {
		if err != nil {
			log.abandon(err)
		}
	}()
	if log.closed {
		return errors.New("the log is closed")
	}
	e := &log.event
	e.isInit, e.hasTime, e.hasMessage = isInit, false, false
	describe(e)
	if e.refusal != nil {
		return e.refusal
	}
	if isInit {
		return log.file.endInit()
	}
	if !e.hasTime {
		e.At(time.Now().UnixMilli())
	}
	return log.file.endEvent()
}

var errPanic = errors.New("a panic interrupted its description")

func (log *Log) abandon(why error) {
	log.failure = fmt.Errorf("%s.cut lacks an event: %w", log.stem, why)
	if !markIncomplete(log.stem + ".cut") {
		log.file.spoil()
	}
}

// Close ends the log. It fails if the log lacks an event.
func (log *Log) Close() error {
	log.lock.Lock()
	defer log.lock.Unlock()
	if log.closed {
		return log.failure
	}
	log.closed = true
	defer log.file.release()
	if log.failure == nil && log.file.isLost() {
		log.abandon(errors.New("its files were deleted or replaced"))
	}
	if log.failure != nil {
		return log.failure
	}
	return log.file.end()
}
