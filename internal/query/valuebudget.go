package query

import "context"

// UnbudgetedRoundBytes is the size of the values that one round of a live query may read without its ValueBudget.
const UnbudgetedRoundBytes = 32 << 10

// ValueBudget covers the values of one live query, so that a query which waits for memory holds none. One goroutine uses it.
type ValueBudget interface {
	// TryAcquire reports whether the budget is held afterwards. It does not wait.
	TryAcquire() bool
	Acquire() error
	// Release follows each complete round.
	Release()
}

type valueBudgetKey struct{}

// WithValueBudget returns a context whose live query uses valueBudget.
func WithValueBudget(ctx context.Context, valueBudget ValueBudget) context.Context {
	return context.WithValue(ctx, valueBudgetKey{}, valueBudget)
}

// GetValueBudget returns nil for a context without one.
func GetValueBudget(ctx context.Context) ValueBudget {
	valueBudget, _ := ctx.Value(valueBudgetKey{}).(ValueBudget)
	return valueBudget
}
