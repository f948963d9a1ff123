package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestAttachmentsAreStreamed(t *testing.T) {
	ctx, relay := httpapitest.NewContext(t), httpapitest.StartServer(t, httpapitest.Config{})
	tablet, content := relay.StartTablet(t, "tablet"), bytes.Repeat([]byte("0123456789"), 300)
	expectError := func(err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
	first, err := tablet.Client.PutAttachment(ctx, "a/b c", bytes.NewReader(content), client.WithRelayWait())
	httpapitest.RequireNoError(t, err)
	reader, err := relay.Client.OpenAttachment(ctx, "a/b c")
	httpapitest.RequireNoError(t, err)
	defer reader.Close()
	httpapitest.RequireNoError(t, iotest.TestReader(reader, content))
	_, err = tablet.Client.ApplyAttachment(ctx, dagkv.Operation{Key: "a/b c", IfAbsent: true}, strings.NewReader("other"))
	expectError(err, dagkv.ErrConditionFailed)
	if _, err = tablet.Client.PutAttachment(ctx, "cut", io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrClosedPipe))); err == nil {
		t.Error("a failed input was saved")
	}

	httpapitest.RequireNoError(t, tablet.Node.SetSyncMode(dagkv.SyncOff))
	offline, err := tablet.Client.ApplyAttachment(ctx, dagkv.Operation{Key: "a/b c", IfVersion: first.Version}, strings.NewReader("offline"),
		client.WithRelayWait(), client.WithTimeout(time.Millisecond))
	expectError(err, context.DeadlineExceeded)
	_, err = relay.Client.PutAttachment(ctx, "a/b c", strings.NewReader("online"))
	httpapitest.RequireNoError(t, err)
	_, _ = reader.Seek(5, io.SeekStart)
	_, err = reader.Read(make([]byte, 1))
	expectError(err, dagkv.ErrConditionFailed)
	httpapitest.RequireNoError(t, errors.Join(tablet.Node.SetSyncMode(dagkv.SyncFull), tablet.Node.WaitUntilCurrent(ctx), tablet.Node.SetSyncMode(dagkv.SyncOff)))
	_, err = tablet.Client.OpenAttachment(ctx, "a/b c")
	expectError(err, dagkv.ErrUnavailable)
	conflict, err := relay.Client.OpenAttachment(ctx, "a/b c", client.WithVersion(offline.Version))
	httpapitest.RequireNoError(t, err)
	defer conflict.Close()
	httpapitest.RequireNoError(t, iotest.TestReader(conflict, []byte("offline")))
	for key, options := range map[string][]client.Option{"a/b c": {client.WithVersion(first.Version)}, "cut": nil} {
		_, err = tablet.Client.OpenAttachment(ctx, key, options...)
		expectError(err, dagkv.ErrNotFound)
	}
}

func TestAttachmentRanges(t *testing.T) {
	ctx, relay := httpapitest.NewContext(t), httpapitest.StartServer(t, httpapitest.Config{})
	_, err := relay.Client.PutAttachment(ctx, "photo", strings.NewReader(strings.Repeat("0123456789", 7000)))
	httpapitest.RequireNoError(t, err)
	for header, expected := range map[string]string{
		"bytes=2-4": "206 bytes 2-4/70000 234", "bytes=65534-65537": "206 bytes 65534-65537/70000 4567", "bytes=-2": "206 bytes 69998-69999/70000 89",
		"bytes=69997-": "206 bytes 69997-69999/70000 789", "bytes=69999-99999999999999999999": "206 bytes 69999-69999/70000 9",
		"bytes=70000-": `416 bytes */70000 {"error"`, "bytes=-0": `416 bytes */70000 {"error"`,
		"bytes=4-2": "200  01234567", "bytes=0-1,4-5": "200  01234567", "lines=1-2": "200  01234567",
	} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+relay.Address+"/v1/attachments/photo", nil)
		httpapitest.RequireNoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + httpapitest.Token}, "Range": {header}}
		response, err := relay.Client.HTTPClient.Do(request)
		httpapitest.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		httpapitest.RequireNoError(t, errors.Join(err, response.Body.Close()))
		if actual := response.Status[:4] + response.Header.Get("Content-Range") + " " + string(body[:min(len(body), 8)]); actual != expected {
			t.Errorf("%s gives %q, expected %q", header, actual, expected)
		}
	}
}
