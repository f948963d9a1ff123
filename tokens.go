package dagkv

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/statement"
)

// TokenAccess is what an API token permits. Each level includes the lower ones, which its method Includes tests.
type TokenAccess = apitoken.Access

// The access levels of API tokens, from the lowest.
const (
	// TokenMetrics reads the metrics, the status and the fleet view, which have no key and no value.
	TokenMetrics = apitoken.AccessMetrics
	// TokenRead reads keys, values, conflicts and history.
	TokenRead = apitoken.AccessRead
	// TokenWrite writes, imports and reverts.
	TokenWrite = apitoken.AccessWrite
	// TokenAdmin operates the node.
	TokenAdmin = apitoken.AccessAdmin
)

// Token describes an API token of one node: its Name, its Access, the Datasets to which it is limited if any, and the Time of its creation.
type Token = apitoken.Token

// TokenAuthorization is the Token of a secret. Its Validity is a context that ends with the token's revocation.
// With IsView, the secret is that of a link to the status page, and must open nothing else.
type TokenAuthorization = apitoken.Authorization

const maxTokenDatasets = 1024

// getTokenNamePattern is lazy, since its result takes 1.4 MB of the heap.
var getTokenNamePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\pL\pN][\pL\pM\pN ._@-]{0,63}$`) })

// CreateToken durably adds a token for the HTTP API of this node, and returns its secret. The node keeps only a digest of that. It ignores token.Time.
func (n *Node) CreateToken(token Token) (secret string, err error) {
	switch {
	case !getTokenNamePattern().MatchString(token.Name):
		return "", fmt.Errorf(`%w: token name %.80q is not 1 to 64 letters, digits, spaces or "._@-" that start with a letter or digit`, ErrInvalid, token.Name)
	case !token.Access.IsValid():
		return "", fmt.Errorf("%w: access %.40q is not metrics, read, write or admin", ErrInvalid, token.Access)
	case len(token.Datasets) > maxTokenDatasets:
		return "", fmt.Errorf("%w: a token names at most %d datasets, not %d", ErrTooLarge, maxTokenDatasets, len(token.Datasets))
	}
	for _, name := range token.Datasets {
		if err := statement.ValidateDatasetName(name); err != nil {
			return "", fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	token.Datasets, token.Time = slices.Compact(slices.Sorted(slices.Values(token.Datasets))), time.Now().UTC().Truncate(time.Second)
	secret, err = n.tokens.Create(token)
	return secret, convertTokenError(err, token.Name)
}

// ListTokens returns the tokens of CreateToken, sorted by name.
func (n *Node) ListTokens() ([]Token, error) {
	tokens, err := n.tokens.List()
	return tokens, convertTokenError(err, "")
}

// RevokeToken durably removes a token, and ends its requests. An unknown name gives ErrNotFound.
// After ErrStorage the token is refused only until the next start, so repeat the call.
func (n *Node) RevokeToken(name string) error { return convertTokenError(n.tokens.Revoke(name), name) }

// AuthenticateToken returns ErrNotFound for a secret that is incorrect or revoked.
func (n *Node) AuthenticateToken(secret string) (TokenAuthorization, error) {
	authorization, err := n.tokens.Authenticate(secret)
	return authorization, convertTokenError(err, "")
}

// unknownTokenError is ErrNotFound without its text, which is about keys.
type unknownTokenError struct{ name string }

func (e unknownTokenError) Error() string {
	if e.name == "" {
		return "the node has no such token"
	}
	return fmt.Sprintf("the node has no token named %.80q", e.name)
}

func (unknownTokenError) Unwrap() error { return ErrNotFound }

func convertTokenError(err error, name string) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, apitoken.ErrUnknown):
		return unknownTokenError{name}
	case errors.Is(err, apitoken.ErrExists):
		return fmt.Errorf("%w: token %q exists; revoke it first, or choose another name", ErrInvalid, name)
	case errors.Is(err, apitoken.ErrTooMany):
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	case errors.Is(err, apitoken.ErrClosed):
		return ErrClosed
	}
	return fmt.Errorf("%w: API tokens: %w", ErrStorage, err)
}
