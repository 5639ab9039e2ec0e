package cutcheck

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

const lockPatience = time.Minute

// The system's lock belongs to the whole program, and goes when that closes the file anywhere.
var programLocks [64]sync.Mutex

// locked calls the function while no other library, in any program, changes the log's file.
func locked(log string, change func(file *os.File, size int64) error) error {
	var known syscall.Stat_t
	if err := syscall.Stat(log, &known); err != nil {
		return &os.PathError{Op: "stat", Path: log, Err: err}
	}
	mutex := &programLocks[known.Ino%uint64(len(programLocks))]
	mutex.Lock()
	defer mutex.Unlock()
	file, err := os.OpenFile(log, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(time.Millisecond) {
		err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		if err != syscall.EAGAIN && err != syscall.EACCES && err != syscall.EINTR || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("%s can't be locked, as when a paused program holds it: %w", log, err)
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return change(file, info.Size())
}
