package cutcheck

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	lacksAnEvent = ".jsonl.lacks-an-event"
	unstarted    = " could not be started.jsonl"
)

// By a log's stem, the mark that this program has left for it. No other may be removed.
var (
	ownMarks     = map[string]string{}
	ownMarksLock sync.Mutex
)

// makeMark fails if the mark exists. Only the first way takes a descriptor, and an object store keeps no empty folder.
func makeMark(mark, log string) bool {
	file, err := os.OpenFile(mark, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil {
		_ = file.Close()
	}
	return err == nil || syscall.Mknod(mark, syscall.S_IFREG|0o666, 0) == nil || os.Link(log, mark) == nil || os.Mkdir(mark, 0o777) == nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func markIncomplete(log string) bool {
	mark := strings.TrimSuffix(log, filepath.Ext(log)) + lacksAnEvent
	return makeMark(mark, log) || exists(mark) || os.Rename(log, mark) == nil // That needs no room at all.
}

// markUnstarted has the run rejected, since no process can have such a name.
func markUnstarted(stem string) {
	ownMarksLock.Lock()
	defer ownMarksLock.Unlock()
	if mark, has := ownMarks[stem]; has && exists(mark) {
		return
	}
	other := anyLogIn(filepath.Dir(stem))
	for _, token := range []string{"", fmt.Sprintf(" (%d-%d)", os.Getpid(), time.Now().UnixNano())} {
		if mark := stem + token + unstarted; makeMark(mark, other) {
			ownMarks[stem] = mark
			return
		}
	}
	if other != "" {
		markIncomplete(other)
	}
}

func unmarkUnstarted(stem string) {
	ownMarksLock.Lock()
	defer ownMarksLock.Unlock()
	if mark, has := ownMarks[stem]; has {
		delete(ownMarks, stem)
		_ = os.Remove(mark)
	}
}

func anyLogIn(folder string) string {
	files, _ := os.ReadDir(folder)
	for _, file := range files {
		if ending := filepath.Ext(file.Name()); ending == ".cut" || ending == ".jsonl" {
			return filepath.Join(folder, file.Name())
		}
	}
	return ""
}
