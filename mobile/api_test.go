package mobile

import (
	"net/http"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestTokensLimitTheServedAPI(t *testing.T) {
	options := NewOptions(t.TempDir(), identitytest.NewFleet(t).Enroll(t, "tablet", identity.RoleTablet))
	options.ListenAddress, options.DisableMDNS = "", true
	mustSucceed(0, dagkv.Init(options.DataDirectory, options.CredentialsFile))
	node := mustSucceed(Open(options))
	defer node.Close()
	mustSucceed(node.Put("orders/1", []byte("{}")))
	server := mustSucceed(node.ServeAPI(0))
	expectStatus := func(method, url, secret string, expected int) {
		t.Helper()
		request := mustSucceed(http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("")))
		if secret != "" {
			request.Header.Set("Authorization", "Bearer "+secret)
		}
		response, err := http.DefaultClient.Do(request)
		mustSucceed(0, err)
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("%s %s has the status %d, expected %d", method, url, response.StatusCode, expected)
		}
	}
	reader, other := mustSucceed(node.CreateToken("page", "read", "")), mustSucceed(node.CreateToken("other", "write", "south,north"))
	keyURL := server.URL + "/v1/kv/orders/1"
	expectStatus(http.MethodGet, keyURL, "", http.StatusUnauthorized)
	expectStatus(http.MethodGet, keyURL, reader, http.StatusOK)
	expectStatus(http.MethodPut, keyURL, reader, http.StatusForbidden)
	expectStatus(http.MethodGet, keyURL, other, http.StatusForbidden)
	expectStatus(http.MethodGet, strings.Replace(server.GetStatusPageURL(reader), "/?", "/v1/status?", 1), "", http.StatusOK)

	mustSucceed(0, node.RevokeToken("page"))
	expectStatus(http.MethodGet, keyURL, reader, http.StatusUnauthorized)
	expectErrorCode(t, node.RevokeToken("page"), "not_found")
	tokens := mustSucceed(node.ListTokens())
	if token := mustSucceed(tokens.Get(0)); tokens.Size() != 1 || *token != (Token{"other", "write", "north,south"}) {
		t.Errorf("the first of %d tokens is %+v", tokens.Size(), token)
	}
	_, err := node.CreateToken("page", "all", "")
	expectErrorCode(t, err, "invalid")
	_, err = node.ServeAPI(-1)
	expectErrorCode(t, err, "invalid")
	mustSucceed(0, node.Close())
	mustSucceed(0, server.Close())
	_, err = node.ServeAPI(0)
	expectErrorCode(t, err, "closed")
}
