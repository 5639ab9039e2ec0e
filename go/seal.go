package cutcheck

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Seal records how long each log is, so that cutcheck notices if one is later lost or cut short.
// Call it once all processes have ended, killed ones included. It fails if a log lacks an event, or
// is JSON, which the Java and Python libraries can seal. A manifest that is there forgets nothing.
func Seal(folder string) error {
	files, err := os.ReadDir(folder)
	if err != nil {
		return err
	}
	for _, file := range files {
		path := filepath.Join(folder, file.Name())
		if strings.HasSuffix(path, lacksAnEvent) || strings.HasSuffix(path, unstarted) {
			return fmt.Errorf("%s: this log lacks an event", path)
		}
		if strings.HasSuffix(path, ".jsonl") {
			return fmt.Errorf("%s is JSON; seal this run from Java or Python", path)
		}
	}
	lengths := map[string]int64{}
	for _, file := range files {
		if name := file.Name(); strings.HasSuffix(name, ".cut") && name[0] != '.' {
			err := locked(filepath.Join(folder, name), func(log *os.File, size int64) error {
				walked, err := sealLog(log, size)
				lengths[strings.TrimSuffix(name, ".cut")] = walked.at.events
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return writeManifest(folder, lengths)
}

func writeManifest(folder string, lengths map[string]int64) error {
	path := filepath.Join(folder, "manifest.json")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte("{}")
	} else if err != nil {
		return err
	}
	var manifest map[string]json.RawMessage // A skew keeps its digits.
	var known struct{ Processes map[string]int64 }
	if json.Unmarshal(text, &manifest) != nil || json.Unmarshal(text, &known) != nil || manifest == nil {
		return fmt.Errorf("%s is no manifest; mend or remove it", path)
	}
	for process, events := range known.Processes {
		if events >= lengths[process] {
			lengths[process] = events
		}
	}
	if manifest["processes"], err = json.Marshal(lengths); err == nil {
		text, err = json.Marshal(manifest)
	}
	draft := filepath.Join(folder, fmt.Sprintf(".%d-%d.tmp", os.Getpid(), time.Now().UnixNano()))
	defer os.Remove(draft)
	if err == nil {
		err = os.WriteFile(draft, append(text, '\n'), 0o666)
	}
	if err == nil {
		err = os.Rename(draft, path)
	}
	return err
}
