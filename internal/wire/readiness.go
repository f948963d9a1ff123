package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/readiness"
)

// Limits of the messages in this file.
const (
	MaxHeadsPerFrame      = 2048
	MaxTargetHeads        = 64 << 10
	MaxDevicesPerFrame    = 256
	maxRecordBytes        = 500
	MaxRequestedNames     = readiness.MaxRelayCount + readiness.MaxPolledTablets
	MaxInterruptedUploads = 32
	MaxSharedHeads        = 256
	MaxAwaitedHeads       = 256
	MaxPendingHeads       = MaxHeadsPerFrame
)

// InterruptedUpload is a tablet that has disconnected before Heads were merged.
type InterruptedUpload struct {
	Name  string
	Heads []block.Ref
	// IsIncomplete says that the tablet may have had later heads. Heads may then be empty.
	IsIncomplete bool
}

func (u *InterruptedUpload) listFields() []field {
	return []field{
		{1, "name", makeText(&u.Name)},
		{2, "heads", makeRefs(&u.Heads, MaxAnnouncedHeads)},
		{3, "incomplete", makeBool(&u.IsIncomplete)},
	}
}

// RequestedDevice is a device whose heads are requested.
type RequestedDevice struct {
	Name string
	// AnsweredRunID is the run whose answer the origin already has, or 0. That run answers again only with a better target:
	// a final one if IsProvisional is set, or one with other heads if AmbiguousDigest, the Heads.Digest of that answer, is set.
	AnsweredRunID   uint64
	IsProvisional   bool
	AmbiguousDigest block.ID
	// UploadCutoff is that of the answer. If it is not 0, that run answers again once those uploads have ended.
	UploadCutoff uint64
	// ListsTablets asks for Tablets with the names after TabletsAfter, in place of Heads.
	ListsTablets bool
	TabletsAfter string
}

// SetUploadCutoff also copies a cutoff other than 0 into an unused AmbiguousDigest, since release 10de175 forwards only that field.
// The copy has 8 leading zero bytes, and only the run that has issued the cutoff interprets it.
func (d *RequestedDevice) SetUploadCutoff(cutoff uint64) {
	if d.UploadCutoff = cutoff; d.AmbiguousDigest == (block.ID{}) {
		binary.BigEndian.PutUint64(d.AmbiguousDigest[8:], cutoff)
	}
}

// RestoreUploadCutoff moves the copy of SetUploadCutoff from AmbiguousDigest to UploadCutoff.
func (d *RequestedDevice) RestoreUploadCutoff() {
	if d.AmbiguousDigest != (block.ID{}) && binary.BigEndian.Uint64(d.AmbiguousDigest[:8]) == 0 {
		d.UploadCutoff, d.AmbiguousDigest = binary.BigEndian.Uint64(d.AmbiguousDigest[8:]), block.ID{}
	}
}

func (d *RequestedDevice) listFields() []field {
	return []field{
		{1, "name", makeText(&d.Name)},
		{2, "answered-run", makeUint(&d.AnsweredRunID)},
		{3, "provisional", makeBool(&d.IsProvisional)},
		{4, "ambiguous-digest", makeID(&d.AmbiguousDigest)},
		{5, "upload-cutoff", makeUint(&d.UploadCutoff)},
		{6, "lists-tablets", makeBool(&d.ListsTablets)},
		{7, "tablets-after", makeText(&d.TabletsAfter)},
	}
}

// HeadsRequest asks Devices for all their heads. The receiver answers for itself, and forwards the rest.
type HeadsRequest struct {
	RequestID uint64
	Devices   []RequestedDevice
	// Path has the devices before the sender, starting with the origin.
	Path []string
	// RelayDigest covers the relays that the origin knows.
	RelayDigest uint64
	// CrossesTablets also forwards the request to the tablets that subscribe to the receiver.
	CrossesTablets bool
}

func (m *HeadsRequest) listFields() []field {
	return []field{
		{1, "request", makeUint(&m.RequestID)},
		{2, "devices", makeStructs(&m.Devices, MaxRequestedNames)},
		{3, "path", makeTexts(&m.Path, MaxRouteLength)},
		{4, "relay-digest", makeUint(&m.RelayDigest)},
		{5, "crosses-tablets", makeBool(&m.CrossesTablets)},
	}
}

// Heads is a part of one device's answer to HeadsRequest.
type Heads struct {
	RequestID uint64
	// Path has the devices after the receiver, starting with the origin of the request.
	Path    []string
	Name    string
	IsRelay bool
	RunID   uint64
	State   readiness.State
	// IsProvisional is as in readiness.Answer.
	IsProvisional bool
	// Refs start at Offset among the HeadCount heads. Digest identifies those.
	Refs              []block.Ref
	HeadCount, Offset int
	Digest            block.ID
	// The last part names the devices that Name knows. Relays is empty if RelayDigest matched.
	Relays, Tablets   []string
	HasUnnamedTablets bool
	// UploadCutoff is as in readiness.Answer.
	UploadCutoff uint64
	// FormerRelays have been enrolled again as tablets. They are sent with Relays.
	FormerRelays []string
	// HasMergedUploads and Uploader are as in readiness.Answer.
	HasMergedUploads bool
	Uploader         string
	// InterruptedUploads, in the last part, is either empty or has every upload that keeps HasMergedUploads from being set.
	InterruptedUploads []InterruptedUpload
	// SharedHeads, in the last part of a tablet's direct answer, may be empty. The rest of its history consists
	// of blocks from the origin, and of own writes that it had sent to no peer OnlineMilliseconds ago.
	SharedHeads        []block.Ref
	OnlineMilliseconds uint64
	// UptimeMilliseconds is readiness.Answer.Uptime.
	UptimeMilliseconds uint64
	// HasStorageError says that UploadCutoff is not 0, and that the commits of the device fail.
	// AwaitedHeads, in every part of such an answer, is either empty or covers every upload before UploadCutoff.
	HasStorageError bool
	AwaitedHeads    []block.Ref
	// HasGatewayRestart is as in readiness.Answer. InterruptedUploads is then empty.
	HasGatewayRestart bool
	// PendingHeads, in every part of an answer with HasStorageError, is either empty or covers the uploads that keep UploadCutoff open.
	// HasMergedUploads, InterruptedUploads and HasGatewayRestart then describe the end of that cutoff, for a receiver that has merged them.
	PendingHeads []block.Ref
}

// SetNamedHeads sets PendingHeads, or AwaitedHeads if that says the same, since release ca10ffe reads only that field. It needs HasMergedUploads.
func (m *Heads) SetNamedHeads(heads []block.Ref) {
	if m.HasMergedUploads && len(heads) <= MaxAwaitedHeads {
		m.AwaitedHeads = heads
	} else {
		m.PendingHeads = heads
	}
}

// SetUploadCutoff also copies a cutoff other than 0 into the Digest of a routed answer, since release 10de175 does not forward UploadCutoff.
// The copy has 4 zero bytes, 4 bytes of the digest and the cutoff.
func (m *Heads) SetUploadCutoff(cutoff uint64) {
	if m.UploadCutoff = cutoff; cutoff != 0 && len(m.Path) > 0 {
		clear(m.Digest[:4])
		binary.BigEndian.PutUint64(m.Digest[8:], cutoff)
	}
}

// GetUploadCutoff returns the argument of SetUploadCutoff.
func (m *Heads) GetUploadCutoff() uint64 {
	if m.UploadCutoff == 0 && binary.BigEndian.Uint32(m.Digest[:4]) == 0 {
		return binary.BigEndian.Uint64(m.Digest[8:])
	}
	return m.UploadCutoff
}

func (m *Heads) listFields() []field {
	return []field{
		{1, "request", makeUint(&m.RequestID)},
		{2, "path", makeTexts(&m.Path, MaxRouteLength)},
		{3, "name", makeText(&m.Name)},
		{4, "relay", makeBool(&m.IsRelay)},
		{5, "run", makeUint(&m.RunID)},
		{6, "state", makeBoundedUint(&m.State, readiness.StateReady)},
		{7, "refs", makeRefs(&m.Refs, MaxHeadsPerFrame)},
		{8, "offset", makeBoundedUint(&m.Offset, MaxTargetHeads)},
		{9, "head-count", makeBoundedUint(&m.HeadCount, MaxTargetHeads)},
		{10, "digest", makeID(&m.Digest)},
		{11, "relays", makeTexts(&m.Relays, readiness.MaxRelayCount)},
		{12, "tablets", makeTexts(&m.Tablets, readiness.MaxPolledTablets)},
		{13, "unnamed-tablets", makeBool(&m.HasUnnamedTablets)},
		{14, "provisional", makeBool(&m.IsProvisional)},
		{15, "upload-cutoff", makeUint(&m.UploadCutoff)},
		{16, "former-relays", makeTexts(&m.FormerRelays, readiness.MaxRelayCount)},
		{17, "merged-uploads", makeBool(&m.HasMergedUploads)},
		{18, "uploader", makeText(&m.Uploader)},
		{19, "interrupted-uploads", makeStructs(&m.InterruptedUploads, MaxInterruptedUploads)},
		{20, "shared-heads", makeRefs(&m.SharedHeads, MaxSharedHeads)},
		{21, "online-ms", makeUint(&m.OnlineMilliseconds)},
		{22, "uptime-ms", makeUint(&m.UptimeMilliseconds)},
		{23, "storage-error", makeBool(&m.HasStorageError)},
		{24, "awaited-heads", makeRefs(&m.AwaitedHeads, MaxAwaitedHeads)},
		{25, "gateway-restart", makeBool(&m.HasGatewayRestart)},
		{26, "pending-heads", makeRefs(&m.PendingHeads, MaxPendingHeads)},
	}
}

func (m *Heads) validate() error {
	if m.Offset+len(m.Refs) > m.HeadCount {
		return fmt.Errorf("%w: %d heads at offset %d exceed the count %d", codec.ErrMalformed, len(m.Refs), m.Offset, m.HeadCount)
	}
	return nil
}

// Tablets is a page of the tablets that the device Name knows. RequestID and Path are as in Heads.
type Tablets struct {
	RequestID uint64
	Path      []string
	Name      string
	// Names are sorted, and follow After.
	After string
	Names []string
}

func (m *Tablets) listFields() []field {
	return []field{
		{1, "request", makeUint(&m.RequestID)},
		{2, "path", makeTexts(&m.Path, MaxRouteLength)},
		{3, "name", makeText(&m.Name)},
		{4, "after", makeText(&m.After)},
		{5, "names", makeTexts(&m.Names, readiness.MaxTabletsPerPage)},
	}
}

// Mark tells the receiver of a mark of an earlier run that the sender has learned since its Hello.
type Mark struct{ readiness.Mark }

func (m *Mark) listFields() []field {
	return []field{
		{1, "epoch", makeUint(&m.Epoch)},
		{2, "merged", makeUint(&m.MergedCount)},
		{3, "replicated", makeUint(&m.ReplicatedCount)},
		{4, "run", makeUint(&m.RunID)},
	}
}

// OtherRelay names one of the sender's fellow relays to a tablet. If the sender loses
// its disk and then reaches only tablets, they tell it of that relay, which knows the rest.
type OtherRelay struct{ Name string }

func (m *OtherRelay) listFields() []field { return []field{{1, "name", makeText(&m.Name)}} }

// SourceRelays has names that the sender, a tablet, has in readiness.Record.SourceRelays. The receiver adds them to its own.
type SourceRelays struct{ Names []string }

func (m *SourceRelays) listFields() []field {
	return []field{{1, "names", makeTexts(&m.Names, readiness.MaxRelayCount)}}
}

// Devices has records of the device table, as readiness.Device encodes them. Only relays exchange them.
type Devices struct{ Records [][]byte }

func (m *Devices) listFields() []field {
	makeRecord := func(record *[]byte) value { return sizedValue[[]byte]{target: record, limit: maxRecordBytes} }
	return []field{{1, "records", makeList(&m.Records, MaxDevicesPerFrame, makeRecord)}}
}

// DeviceSummary asks another relay for the records in each bucket whose digest differs.
type DeviceSummary struct {
	Digests []uint64
	// IsReply says that the summary answers the receiver's, and needs none in return.
	IsReply bool
}

func (m *DeviceSummary) listFields() []field {
	return []field{{1, "digests", makeList(&m.Digests, readiness.MaxBucketCount, makeUint[uint64])}, {2, "reply", makeBool(&m.IsReply)}}
}

func (m *DeviceSummary) validate() error {
	if len(m.Digests) == 0 {
		return fmt.Errorf("%w: device summary is empty", codec.ErrMalformed)
	}
	return nil
}
