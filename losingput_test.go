package dagkv_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestVersionConditionIgnoresPutsThatLose(t *testing.T) {
	fleet, ctx := newTestFleet(t), newTestContext(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	var genesis, history bytes.Buffer
	requireNoError(t, relay.ExportHistory(ctx, &genesis))
	for index := range 200 {
		putValue(t, relay, "order", fmt.Sprintf(`{"older":%d}`, index))
	}
	requireNoError(t, relay.ExportHistory(ctx, &history))
	lastMillisecond := time.Now().UnixMilli()
	waitUntil(t, "a later clock", func() bool { return time.Now().UnixMilli() > lastMillisecond })

	fleet.configure = func(options *dagkv.Options) { options.ForceReady = true }
	tablet := fleet.open("tablet", identity.RoleTablet)
	_, err := tablet.ImportHistory(ctx, &genesis)
	requireNoError(t, err)
	requireNoError(t, tablet.WaitUntilReady(ctx))
	version := putValue(t, tablet, "order", `{"newer":0}`).Version
	_, blocks := readWithGoCar(t, history.Bytes())
	var files [][]byte
	for index := range blocks {
		files = append(files, writeWithGoCar(t, []cid.Cid{blocks[index].identifier}, blocks[index:index+1]))
	}
	imported := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < len(files) && err == nil; index++ {
			_, err = tablet.ImportHistory(ctx, bytes.NewReader(files[index]))
		}
		imported <- err
	}()
	for len(imported) == 0 {
		result, err := tablet.Apply(ctx, []dagkv.Operation{{Key: "order", Value: []byte(`{"newer":1}`), IfVersion: version}})
		requireNoError(t, err)
		version = result.Version
	}
	requireNoError(t, <-imported)
}
