package mobile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestAttachmentsAreFiles(t *testing.T) {
	options := NewOptions(t.TempDir(), identitytest.NewFleet(t).Enroll(t, "tablet", identity.RoleTablet))
	options.ListenAddress, options.DisableMDNS = "", true
	mustSucceed(0, dagkv.Init(options.DataDirectory, options.CredentialsFile))
	node := mustSucceed(Open(options))
	defer node.Close()
	path := filepath.Join(t.TempDir(), "photo.jpg")
	_, err := node.PutAttachment("photo", path)
	expectErrorCode(t, err, "invalid")
	mustSucceed(0, os.WriteFile(path, []byte("pixels"), 0o600))
	mustSucceed(node.PutAttachment("photo", path))
	mustSucceed(0, os.Remove(path))
	expectErrorCode(t, node.WaitForAttachment("photo", 1), "timeout")
	expectErrorCode(t, node.SaveAttachment("absent", path, 60_000), "not_found")
	mustSucceed(0, node.SaveAttachment("photo", path, 60_000))
	content, sizeBytes := mustSucceed(os.ReadFile(path)), GetAttachmentSize(mustSucceed(node.Get("photo")).Value)
	if status := node.GetStatus(); string(content) != "pixels" || sizeBytes != 6 || status.UnreplicatedAttachmentBytes != 6 {
		t.Errorf("the file has %q, the reference %d bytes, and the status is %+v", content, sizeBytes, status)
	}
}
