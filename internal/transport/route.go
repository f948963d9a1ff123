package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// ErrInvalidRoute is a setting of a Route that cannot be used. Its errors quote no part of a URL, which may hold a password.
var ErrInvalidRoute = errors.New("invalid network setting")

var errInvalidProxy = fmt.Errorf("%w: the proxy's URL must be http://[USER:PASSWORD@]HOST[:PORT], or the same with https", ErrInvalidRoute)

// Route says how an endpoint reaches its peers. The zero value follows HTTPS_PROXY and NO_PROXY.
type Route struct {
	// Dial, if set, opens each TCP connection, to a peer or to the proxy, and resolves its host name.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// ProxyURL, if set, replaces HTTPS_PROXY.
	ProxyURL string
	// TrustedRoots has PEM certificates that verify proxies and reverse proxies, besides the system's roots.
	TrustedRoots []byte
	// Seeds are the addresses that the operator chose. Any other private IP address
	// bypasses the proxy, since discovery finds those on the local network.
	Seeds []string
}

// proxyChoice is the proxy, and the hosts that use it.
type proxyChoice struct {
	// url is nil if HTTPS_PROXY is invalid. The hosts that would use it then fail, and are not dialed directly.
	url       *url.URL
	isProxied func(hostPort string) bool
}

// SetRoute reads the environment, and must precede the first Dial. Without it, every dial is direct.
func (e *Endpoint) SetRoute(route Route) error {
	if len(route.TrustedRoots) > 0 {
		roots, err := x509.SystemCertPool()
		if err != nil {
			roots = x509.NewCertPool()
		}
		if !roots.AppendCertsFromPEM(route.TrustedRoots) {
			return fmt.Errorf("%w: the trusted roots have no certificate in PEM form", ErrInvalidRoute)
		}
		e.webRoots = roots
	}
	e.route = route
	_, err := e.SetProxyURL(route.ProxyURL)
	return err
}

// SetProxyURL replaces Route.ProxyURL for the next dials, and reports whether they use another proxy than before.
func (e *Endpoint) SetProxyURL(proxyURL string) (isChanged bool, err error) {
	environment := httpproxy.FromEnvironment()
	var choice *proxyChoice
	if text := cmp.Or(proxyURL, environment.HTTPSProxy); text != "" {
		// Package httpproxy only applies NO_PROXY. Its own parser would take a part of a password for the host.
		findProxy := (&httpproxy.Config{HTTPSProxy: "proxy.invalid", NoProxy: environment.NoProxy}).ProxyFunc()
		choice = &proxyChoice{parseProxyURL(text), func(hostPort string) bool {
			proxy, _ := findProxy(&url.URL{Scheme: "https", Host: hostPort})
			return proxy != nil
		}}
		if choice.url == nil && proxyURL != "" {
			return false, errInvalidProxy
		}
	}
	previous := e.proxy.Swap(choice)
	if previous == nil || choice == nil || previous.url == nil || choice.url == nil {
		return previous != choice, nil
	}
	return previous.url.String() != choice.url.String(), nil
}

// proxyURLPattern ends the credentials at the last "@", so that they may contain any character without an escape.
var proxyURLPattern = regexp.MustCompile(`^(?:([[:alnum:]]+)://)?(?:(.*)@)?([^@/?#]+)/?$`)

// parseProxyURL returns nil for an invalid text. The default scheme is http.
func parseProxyURL(text string) *url.URL {
	parts := proxyURLPattern.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return nil
	}
	proxy, err := url.Parse(cmp.Or(parts[1], "http") + "://" + parts[3])
	if err != nil || proxy.Hostname() == "" || proxy.Scheme != "http" && proxy.Scheme != "https" {
		return nil
	}
	if _, err := strconv.ParseUint(cmp.Or(proxy.Port(), "0"), 10, 16); err != nil {
		return nil
	}
	if parts[2] != "" {
		user, password, _ := strings.Cut(parts[2], ":")
		proxy.User = url.UserPassword(unescapeCredential(user), unescapeCredential(password))
	}
	return proxy
}

// unescapeCredential takes text literally if it has a "%" that starts no escape.
func unescapeCredential(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// selectProxy returns nil for a direct connection. As in net/http, that to a loopback address is always direct.
func (e *Endpoint) selectProxy(address string, target *url.URL) (proxy *url.URL, err error) {
	ip, _ := netip.ParseAddr(target.Hostname()) // A host name gives the zero value.
	isLocal := (ip.IsPrivate() || ip.IsLinkLocalUnicast()) && !slices.Contains(e.route.Seeds, address)
	if choice := e.proxy.Load(); choice != nil && !isLocal && target.Hostname() != "" && choice.isProxied(getHostPort(target)) {
		if proxy = choice.url; proxy == nil {
			err = fmt.Errorf("HTTPS_PROXY: %w", errInvalidProxy)
		}
	}
	return proxy, err
}

// getHostPort adds the default port of the scheme.
func getHostPort(target *url.URL) string {
	defaultPort := "443"
	if target.Scheme == "http" {
		defaultPort = "80"
	}
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPort))
}
