package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	// resolveTimeout lets the resolver wait its usual 5 s for each of three nameservers, twice.
	resolveTimeout = 30 * time.Second
	// connectionAttemptDelay precedes the attempt on a host's next IP address, as in RFC 8305.
	connectionAttemptDelay = 250 * time.Millisecond
)

// dialTCP resolves the host of address, and returns the first connection that one
// of its IP addresses accepts. connectTimeout starts after the resolution.
func (e *Endpoint) dialTCP(ctx context.Context, address string, connectTimeout time.Duration) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts := []string{host}
	if host != "" { // An empty host is the local system.
		resolveCtx, cancel := context.WithTimeout(ctx, resolveTimeout)
		defer cancel()
		if hosts, err = e.resolver.LookupHost(resolveCtx, host); err != nil {
			return nil, err
		}
	}
	var targets []string
	for _, host := range hosts {
		targets = append(targets, net.JoinHostPort(host, port))
	}
	e.addressOrder.sortAddresses(targets)
	socket, err := dialFirst(ctx, targets, connectTimeout)
	if err == nil && len(targets) > 1 {
		e.addressOrder.recordConnect(socket.RemoteAddr().String())
	}
	return socket, err
}

// dialFirst starts the attempts in the order of targets, and returns the first connection.
func dialFirst(ctx context.Context, targets []string, connectTimeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attemptResult struct {
		socket net.Conn
		err    error
	}
	results := make(chan attemptResult, len(targets))
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1} // The sync layer sends keepalives.
	var winner net.Conn
	var lastError error
	for runningCount := 0; runningCount > 0 || len(targets) > 0; {
		var nextAttempt <-chan time.Time
		if len(targets) > 0 {
			target := targets[0]
			go func() {
				socket, err := dialer.DialContext(ctx, "tcp", target)
				results <- attemptResult{socket, err}
			}()
			targets, runningCount, nextAttempt = targets[1:], runningCount+1, time.After(connectionAttemptDelay)
		}
		select {
		case <-nextAttempt:
		case result := <-results:
			runningCount--
			switch {
			case result.err != nil:
				// A timeout takes precedence, since it makes the caller lengthen connectTimeout.
				if !IsTimeout(lastError) {
					lastError = result.err
				}
			case winner == nil:
				winner, targets = result.socket, nil
				cancel()
			default:
				_ = result.socket.Close()
			}
		}
	}
	if winner == nil {
		return nil, lastError
	}
	return winner, nil
}

// IsTimeout reports whether err is a timeout of any step of a dial or a connection.
func IsTimeout(err error) bool {
	netError, isNetError := errors.AsType[net.Error](err)
	return isNetError && netError.Timeout()
}
