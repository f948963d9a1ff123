package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestDamageReachesEachStoreAndTheJournal(t *testing.T) {
	const content = "intact"
	for _, name := range []string{"log/1.log", "index/1.sst", "store-1/log/1.log", "store-12/index/1.sst", "journal/1.own"} {
		dataDirectory := t.TempDir()
		if err := corruptRandomFile(dataDirectory); err == nil {
			t.Fatal("corruptRandomFile succeeded in an empty directory")
		}
		path := filepath.Join(dataDirectory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600), corruptRandomFile(dataDirectory)); err != nil {
			t.Fatal(err)
		}
		if actual, err := os.ReadFile(path); err != nil || string(actual) == content {
			t.Errorf("%s has the content %q and the error %v, expected a flipped bit", name, actual, err)
		}
	}
}
