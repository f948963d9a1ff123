package mobile

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/httpapi"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// APIServer serves the HTTP API and the status page to a web view of the app, or to another app of the device.
type APIServer struct {
	// URL is http://127.0.0.1:PORT.
	URL  string
	stop func() error
}

// ServeAPI listens on a port of the loopback interface, or on a free one if port is 0, until either Close. Each request needs a token of CreateToken.
func (n *Node) ServeAPI(port int) (*APIServer, error) {
	if n.closing.Err() != nil {
		return nil, prefixErrorCode(dagkv.ErrClosed)
	}
	// Nobody learns the token that cannot be revoked.
	server, err := httpapi.NewServer(n.opened.node, httpapi.Options{Token: rand.Text(), Logger: n.opened.logger})
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	listener, err := new(net.ListenConfig).Listen(n.closing, "tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
	if err != nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: %w", dagkv.ErrInvalid, err))
	}
	ctx, cancel := context.WithCancel(n.closing)
	result := make(chan error, 1)
	go func() { result <- server.Serve(ctx, listener) }()
	return &APIServer{URL: "http://" + listener.Addr().String(), stop: sync.OnceValue(func() error {
		cancel()
		return <-result
	})}, nil
}

// GetStatusPageURL returns the link to the status page for the secret of a token. The link does not contain that secret, and opens nothing else.
func (s *APIServer) GetStatusPageURL(secret string) string {
	return s.URL + "/?" + protocol.ViewTokenParameter + "=" + apitoken.DeriveViewSecret(secret)
}

// Close returns once the port is free. It is idempotent.
func (s *APIServer) Close() error { return prefixErrorCode(s.stop()) }

// Token describes an API token. Access is "metrics", "read", "write" or "admin". Datasets has commas between names, and is empty for all.
type Token struct {
	Name, Access, Datasets string
}

// TokenList is sorted by name.
type TokenList struct{ tokens []dagkv.Token }

// Size returns the number of tokens.
func (l *TokenList) Size() int { return len(l.tokens) }

// Get returns the token at index.
func (l *TokenList) Get(index int) (*Token, error) {
	if index < 0 || index >= len(l.tokens) {
		return nil, prefixErrorCode(fmt.Errorf("%w: index %d in a list of %d tokens", dagkv.ErrInvalid, index, len(l.tokens)))
	}
	token := l.tokens[index]
	return &Token{Name: token.Name, Access: string(token.Access), Datasets: strings.Join(token.Datasets, ",")}, nil
}

// CreateToken durably adds a token for ServeAPI, and returns its secret, which no later call does. The arguments are the fields of Token.
func (n *Node) CreateToken(name, access, datasets string) (string, error) {
	token := dagkv.Token{Name: name, Access: dagkv.TokenAccess(access)}
	if datasets != "" {
		token.Datasets = strings.Split(datasets, ",")
	}
	secret, err := n.node.CreateToken(token)
	return secret, prefixErrorCode(err)
}

// ListTokens returns the tokens of CreateToken.
func (n *Node) ListTokens() (*TokenList, error) {
	tokens, err := n.node.ListTokens()
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	return &TokenList{tokens}, nil
}

// RevokeToken durably removes a token, and ends its requests. It fails with "not_found" for an unknown name.
func (n *Node) RevokeToken(name string) error { return prefixErrorCode(n.node.RevokeToken(name)) }
