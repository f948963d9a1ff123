package httpapi

import (
	"context"

	"github.com/norvane/dagkv"
)

const (
	// unbudgetedBodyBytes is the size up to which a body skips the budgets, so that
	// ordinary requests never queue behind large ones. The connection limit bounds their sum.
	unbudgetedBodyBytes = 8 << 10
	// versionCopyCount is how often a value is in memory while it is sent as JSON: as bytes, as a string and encoded.
	versionCopyCount = 3
)

// computeReservation returns the share of a budget that a body of sizeBytes takes.
func (s *Server) computeReservation(sizeBytes int64) int64 {
	if sizeBytes <= unbudgetedBodyBytes {
		return 0
	}
	return min(sizeBytes, s.limits.bodyBudgetBytes)
}

func measureRecord(record dagkv.Record) int { return len(record.Value) }

func measureVersions(versions []dagkv.KeyVersion) (sizeBytes int) {
	for _, version := range versions {
		sizeBytes += versionCopyCount * len(version.Value)
	}
	return sizeBytes
}

type keyReader[Result any] func(ctx context.Context, key string) (Result, error)

// readWithSlot also returns the share of the response budget that the result needs.
func readWithSlot[Result any](ctx context.Context, s *Server, key string, read keyReader[Result], measure func(Result) int) (result Result, reservation int64, err error) {
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return result, 0, err
	}
	defer s.readSlots.Release(1)
	result, err = read(ctx, key)
	return result, s.computeReservation(int64(measure(result))), err
}

// readWithinBudget reads key, and reserves the size of the result until release
// is called. The size is known only after the read. When the budget is
// exhausted, the result is dropped and read again, so that a waiting request
// holds neither a value nor a read slot.
func readWithinBudget[Result any](x *exchange, s *Server, key string, read keyReader[Result], measure func(Result) int) (result Result, release func(), err error) {
	ctx := x.request.Context()
	result, reservation, err := readWithSlot(ctx, s, key, read, measure)
	if reservation == 0 {
		return result, func() {}, err
	}
	x.writeTimeout = bodyIdleTimeout
	if !s.responseBudget.TryAcquire(reservation) {
		result = *new(Result)
		if err := s.responseBudget.Acquire(ctx, reservation); err != nil {
			return result, func() {}, err
		}
		result, err = read(ctx, key)
	}
	return result, func() { s.responseBudget.Release(reservation) }, err
}
