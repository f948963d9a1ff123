package httpapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

// buildLargeFleet returns 60 relays and 4,000 tablets, of which the last 4 are not current.
func buildLargeFleet() []dagkv.FleetDevice {
	now := time.Now()
	var devices []dagkv.FleetDevice
	for i := range 4060 {
		device := dagkv.FleetDevice{
			Name: fmt.Sprintf("tablet-%04d", i-59), Role: "tablet", Version: "v1.1.0", IsConnected: true,
			Relay: fmt.Sprintf("depot-%02d", 1+i%60), LastContact: now, Health: dagkv.HealthCurrent,
		}
		if i < 60 {
			device.Name, device.Role = device.Relay, "relay"
		}
		devices = append(devices, device)
	}
	disconnect := func(device *dagkv.FleetDevice, silence time.Duration, unreplicatedBlocks uint64) {
		device.IsConnected, device.LastContact, device.Health = false, now.Add(-silence), dagkv.HealthOffline
		device.LagBlocks, device.UnreplicatedBlocks = uint64(250*silence.Seconds()), unreplicatedBlocks
	}
	disconnect(&devices[4056], 10*time.Minute, 0)
	devices[4057].LagBlocks, devices[4057].Health = 90000, dagkv.HealthCatchingUp
	disconnect(&devices[4058], 72*time.Hour, 0)
	disconnect(&devices[4059], 3*time.Hour, 17)
	for i := range devices {
		devices[i].Condition = dagkv.DeriveCondition(devices[i], now)
	}
	return devices
}

// startLargeFleetAPI serves a real relay with the device table of buildLargeFleet. wrap, if not nil, intercepts its requests.
func startLargeFleetAPI(tb testing.TB, wrap func(http.Handler) http.Handler) *httpapitest.Server {
	tb.Helper()
	relay, devices := *httpapitest.StartServer(tb, httpapitest.Config{Name: "depot-01"}), buildLargeFleet()
	handler, err := httpapi.NewServer(relay.Node, httpapi.Options{Token: httpapitest.Token})
	httpapitest.RequireNoError(tb, err)
	handler.ReplaceFleet(func() ([]dagkv.FleetDevice, error) { return slices.Clone(devices), nil })
	var served http.Handler = handler
	if wrap != nil {
		served = wrap(handler)
	}
	server := httptest.NewServer(served)
	tb.Cleanup(server.Close)
	relay.Handler, relay.Address, relay.Client = handler, server.Listener.Addr().String(), client.New(server.URL, httpapitest.Token)
	return &relay
}

func TestFleetListsAndFiltersDevices(t *testing.T) {
	api := testAPI{startLargeFleetAPI(t, nil), t}
	devices, err := api.Client.Fleet(t.Context())
	requireNoError(t, err)
	expectEqual(t, len(devices), 4060)
	for minSilence, expected := range map[time.Duration]string{
		0: "tablet-3997 tablet-3999 tablet-4000", time.Hour: "tablet-3999 tablet-4000", 100 * time.Hour: "",
	} {
		devices, err := api.Client.Fleet(t.Context(), client.WithStale(minSilence))
		requireNoError(t, err)
		var names []string
		for _, device := range devices {
			names = append(names, device.Name)
		}
		expectEqual(t, strings.Join(names, " "), expected)
	}
	api.expectStatus(200, "GET /v1/fleet?stale=1h", "").expectSubstrings(`"unreplicated_blocks":17`)
	api.expectStatus(400, "GET /v1/fleet?stale=soon", "").expectSubstrings("stale")
	api.expectStatus(200, "GET /v1/status/fleet?name=TABLET-39&limit=1&window=10m", "").
		expectSubstrings("4,056 of 4,060", `"devices":[{"name":"tablet-3999"`, `"match_count":100`)
	api.expectStatus(200, "GET /v1/status/fleet?condition=only_copy", "").expectSubstrings(`"name":"tablet-4000"`, `"match_count":1,`)
	api.expectStatus(400, "GET /v1/status/fleet?condition=bad", "").expectSubstrings("only_copy")
	api.expectStatus(200, "GET /metrics", "").expectSubstrings(
		`dagkv_fleet_devices{condition="current"} 4056`, `dagkv_fleet_devices{condition="only_copy"} 1`, `dagkv_fleet_devices{condition="fault"} 0`,
		"dagkv_fleet_max_lag_blocks 90000\n", "dagkv_fleet_offline_unreplicated_blocks 17\n")
}

func TestTabletRefusesFleetRequests(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	api.expectStatus(400, "GET /v1/status/fleet", "").expectSubstrings(`"not_relay"`)
	if _, err := api.Client.Fleet(t.Context()); !errors.Is(err, dagkv.ErrNotRelay) {
		t.Errorf("Fleet() returned %v, expected ErrNotRelay", err)
	}
	if metrics := api.expectStatus(200, "GET /metrics", ""); strings.Contains(metrics.body, "dagkv_fleet") {
		t.Error("a tablet exports fleet metrics")
	}
}

func BenchmarkFleet(b *testing.B) {
	relay := startLargeFleetAPI(b, nil)
	for _, path := range []string{"/v1/fleet", "/v1/status/fleet", "/v1/status/fleet?limit=0"} {
		b.Run(path, func(b *testing.B) {
			request := httptest.NewRequestWithContext(b.Context(), http.MethodGet, path, http.NoBody)
			request.Header.Set("Authorization", "Bearer "+httpapitest.Token)
			for b.Loop() {
				response := httptest.NewRecorder()
				if relay.Handler.ServeHTTP(response, request); response.Code != http.StatusOK {
					b.Fatalf("status %d: %s", response.Code, response.Body)
				}
				b.ReportMetric(float64(response.Body.Len()), "B/response")
			}
		})
	}
}
