package dagkv

import (
	"context"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

const maxListedProblems = 100

// VerifyReport is the result of Verify.
type VerifyReport struct {
	// OK says that no problem was found.
	OK bool `json:"ok"`
	// CheckedBlocks counts the merged blocks that were read, including those that filled a hole. It excludes damaged and pruned ones.
	CheckedBlocks uint64 `json:"checked_blocks"`
	// CheckedKeys counts the keys of the state, deleted ones included.
	CheckedKeys uint64 `json:"checked_keys"`
	// CheckedAttachments counts the intact attachments on this device.
	CheckedAttachments uint64 `json:"checked_attachments"`
	// DamagedBlocks counts the unreadable blocks, which the node then fetches from its peers.
	DamagedBlocks uint64 `json:"damaged_blocks"`
	ProblemCount  uint64 `json:"problem_count"`
	// Problems describes the first 100 problems.
	Problems []string `json:"problems"`
}

// Verify reads the whole replica from disk, while reads and writes go on. It checks every
// checksum, recomputes every hash, and checks the links, the heads and the state
// against the blocks. What it finds is in the report; an error means that it did not finish.
// On the Node that Open has returned it covers all datasets.
func (n *Node) Verify(ctx context.Context) (VerifyReport, error) {
	total := VerifyReport{Problems: []string{}}
	nodes, err := n.listCoveredNodes()
	for i := 0; i < len(nodes) && err == nil; i++ {
		var report VerifyReport
		report, err = nodes[i].verifyReplica(ctx)
		err = n.nameDataset(nodes[i], err)
		total.CheckedBlocks, total.CheckedKeys = total.CheckedBlocks+report.CheckedBlocks, total.CheckedKeys+report.CheckedKeys
		total.CheckedAttachments += report.CheckedAttachments
		total.DamagedBlocks, total.ProblemCount = total.DamagedBlocks+report.DamagedBlocks, total.ProblemCount+report.ProblemCount
		for _, problem := range report.Problems[:min(len(report.Problems), maxListedProblems-len(total.Problems))] {
			total.Problems = append(total.Problems, n.nameDataset(nodes[i], errors.New(problem)).Error())
		}
	}
	total.OK = err == nil && total.ProblemCount == 0
	return total, err
}

func (n *Node) verifyReplica(ctx context.Context) (report VerifyReport, err error) {
	release, err := n.gate.ReadBudget.AcquirePackReader()
	if err != nil {
		return report, err
	}
	defer release()
	err = n.gate.UseStore(func() error {
		ctx, cancel := n.gate.DeriveContext(ctx)
		defer cancel()
		result, err := n.gate.Store.Verify(ctx)
		if errors.Is(err, store.ErrVerificationOutdated) {
			return fmt.Errorf("%w: %w", ErrBusy, err)
		}
		var attachmentCount uint64
		if err == nil {
			attachmentCount, err = n.gate.Attachments.Verify(ctx, result.AddProblem)
		}
		// The rebuild that the damage starts ends the verification, which has then found its problem.
		if errors.Is(err, instance.ErrRebuilding) {
			result.AddProblem(n.gate.Store.WriteError())
			err = nil
		}
		report = VerifyReport{
			CheckedBlocks: result.BlockCount, CheckedKeys: result.KeyCount, CheckedAttachments: attachmentCount,
			DamagedBlocks: result.DamagedCount, ProblemCount: result.ProblemCount, Problems: result.Problems,
		}
		return err
	})
	return report, err
}
