package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/workload"
)

const fleetRecordFileName = "record.json.zst"

// catchUpPhase is a step of a tablet's return. A catch-up by blocks has no installation and no last blocks.
type catchUpPhase int

const (
	phaseStart catchUpPhase = iota
	phaseConnect
	phaseDownload
	phaseInstallation
	phaseLastBlocks
	phaseCount
)

var phaseNames = [phaseCount]string{"start", "connect", "download", "installation", "last blocks"}

// machineRecord is what one machine has measured. All times are Unix milliseconds.
type machineRecord struct {
	// MachineIndex is negative without tablets. The counts are of the whole fleet.
	MachineIndex, TabletMachineCount, NodeCount int
	CoreCount                                   int
	ReturnTime                                  int64
	Nodes                                       []*nodeRecord
	Load                                        *loadRecord
	Failure                                     string
}

type loadRecord struct {
	Writes      []timedEvent
	FailedCount int
	LastFailure string
}

// timedEvent is the time at which a write was sent, and the milliseconds until it was acknowledged or visible.
type timedEvent [2]int64

type nodeRecord struct {
	Name string
	// Group is zero for a relay.
	Group tabletGroup
	IsCut bool
	// CurrentTime is 0 if the node never was.
	StartTime, CurrentTime int64
	Samples                []nodeSample
	Traces                 []timedEvent
	PeakRSSBytes           int64
	Counters               dagkv.Counters
	Final                  struct {
		HeadsDigest   string
		MergedBlocks  uint64
		Sample, State workload.StateDigest
	}
	Failure, WatchFailure string
}

func (n *nodeRecord) isRelay() bool { return n.Group.Absence == "" }

func (n *nodeRecord) isAbsent() bool { return !n.isRelay() && n.Group.Absence != noAbsence }

func (n *nodeRecord) hasReturned() bool { return n.isAbsent() && len(n.Samples) > 0 && n.Failure == "" }

// getEndTime returns the end of the node's catch-up.
func (n *nodeRecord) getEndTime() int64 { return cmp.Or(n.CurrentTime, math.MaxInt64) }

// nodeSample has totals since the start of the process.
type nodeSample struct {
	Time               int64        `json:"time"`
	Phase              catchUpPhase `json:"phase"`
	CPUMilliseconds    int64        `json:"cpu"`
	QueuedMilliseconds int64        `json:"queued"`
	IsInDiskWait       bool         `json:"disk,omitempty"`
	WrittenMegabytes   int64        `json:"written"`
	ReceivedKilobytes  uint64       `json:"received"`
	SentKilobytes      uint64       `json:"sent"`
	MergedBlocks       uint64       `json:"merged"`
	PeerCount          int          `json:"peers"`
	Source             string       `json:"source"`
}

func writeFleetRecord(directory string, record *machineRecord) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression)) // The option is valid.
	return os.WriteFile(filepath.Join(directory, fleetRecordFileName), encoder.EncodeAll(encoded, nil), 0o600)
}

func readFleetRecord(directory string) (record *machineRecord, err error) {
	file, err := os.Open(filepath.Join(directory, fleetRecordFileName))
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(file)
	if err == nil {
		defer decoder.Close()
		err = json.NewDecoder(decoder).Decode(&record)
	}
	return record, errors.Join(err, file.Close())
}
