package httpapi

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// accessPublic is the level of an endpoint that needs no token. No token passes an endpoint without a level.
const accessPublic dagkv.TokenAccess = "public"

var (
	errNoToken = protocol.Errorf(protocol.ErrUnauthorized,
		`missing or incorrect token: send "Authorization: Bearer TOKEN", or open the status page URL that "dagkv status" prints`)
	errRevoked = protocol.Errorf(protocol.ErrUnauthorized, "the token was revoked during the request")
)

// authenticate sets x.authorization. It uses no cookie and no other credential that a browser attaches
// by itself, so another site cannot make an authorized request.
func (s *Server) authenticate(x *exchange, matched *route) (err error) {
	scheme, secret, _ := strings.Cut(x.request.Header.Get("Authorization"), " ")
	isBearer := strings.EqualFold(scheme, "Bearer")
	if secret = strings.TrimSpace(secret); !isBearer {
		secret = x.query.Get(protocol.ViewTokenParameter)
	}
	if secret == "" {
		return errNoToken
	}
	if digest := apitoken.ComputeDigest(secret); digest == s.tokenDigest || digest == s.viewTokenDigest {
		x.authorization = dagkv.TokenAuthorization{Token: dagkv.Token{Access: dagkv.TokenAdmin}, IsView: digest == s.viewTokenDigest}
	} else if x.authorization, err = s.node.AuthenticateToken(secret); errors.Is(err, dagkv.ErrNotFound) {
		return errNoToken
	} else if err != nil {
		// The client is unknown, so it does not learn the node's paths.
		s.logger.Error("the API tokens are unreadable", "error", err)
		return protocol.Errorf(dagkv.ErrBusy, "the node cannot read its API tokens; its log has the cause")
	}
	// A URL reaches logs and histories, so it may carry only the secret of the status page.
	if x.authorization.IsView && matched.traits&onStatusPage == 0 || !x.authorization.IsView && !isBearer {
		return errNoToken
	}
	return nil
}

func (x *exchange) authorize(matched *route, required dagkv.TokenAccess) error {
	token := x.authorization.Token
	switch {
	case !token.Access.Includes(required):
		return protocol.Errorf(dagkv.ErrForbidden, "%s %s needs %s access, and token %q has %s access", x.request.Method, matched.pattern, required, token.Name, token.Access)
	case matched.traits&ofNode != 0 && len(token.Datasets) > 0:
		return protocol.Errorf(dagkv.ErrForbidden, "%s concerns the whole node, and token %q is limited to some datasets", matched.pattern, token.Name)
	case x.dataset != "" && x.dataset != dagkv.AllDatasets && !token.Covers(x.dataset):
		return newUncoveredError(token, x.dataset)
	}
	return nil
}

func newUncoveredError(token dagkv.Token, dataset string) error {
	return protocol.Errorf(dagkv.ErrForbidden, "token %q is not valid for dataset %.80q", token.Name, dataset)
}

func (x *exchange) isRevoked() bool {
	return x.authorization.Validity != nil && x.authorization.Validity.Err() != nil
}

// interruptOnRevocation ends the request's waits and its blocked transfers when its token is revoked. That happens
// asynchronously, so each commit and each write of a stream also checks isRevoked. stop must run before the handler returns.
func (x *exchange) interruptOnRevocation() (stop func()) {
	if x.authorization.Validity == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(x.request.Context())
	x.request = x.request.WithContext(ctx)
	hasBody, interrupted := x.request.ContentLength != 0, make(chan struct{})
	unregister := context.AfterFunc(x.authorization.Validity, func() {
		defer close(interrupted)
		cancel()
		if x.isResponding.Load() {
			x.isResponseAborted.Store(true)
			_ = x.controller.SetWriteDeadline(time.Now())
		} else if hasBody {
			_ = x.controller.SetReadDeadline(time.Now())
		}
	})
	return func() {
		if !unregister() {
			<-interrupted
		}
		cancel()
	}
}
