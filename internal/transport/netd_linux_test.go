package transport

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

// answerNetdQuery knows the IPv4 address of relay.test, and fails all other names with ENONET.
func answerNetdQuery(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	command, _ := bufio.NewReader(conn).ReadString(0)
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSuffix(command, "\x00"), "resnsend 0 0 ")
	packet, _ := base64.StdEncoding.DecodeString(encoded)
	var query dns.Msg
	if !hasPrefix || query.Unpack(packet) != nil || query.Question[0].Name != "relay.test." {
		_ = binary.Write(conn, binary.BigEndian, int32(-64))
		return
	}
	reply := new(dns.Msg).SetReply(&query)
	reply.RecursionAvailable = true
	if query.Question[0].Qtype == dns.TypeA {
		reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: "relay.test.", Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(192, 0, 2, 7)}}
	}
	packet, _ = reply.Pack()
	_ = binary.Write(conn, binary.BigEndian, []int32{0, int32(len(packet))})
	_, _ = conn.Write(packet)
}

func TestNetdResolver(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dns")
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answerNetdQuery(conn)
		}
	}()
	resolver := newNetdResolver(path)
	if hosts, err := resolver.LookupHost(t.Context(), "relay.test."); err != nil || !slices.Equal(hosts, []string{"192.0.2.7"}) {
		t.Errorf("relay.test resolved to %q, %v; expected 192.0.2.7", hosts, err)
	}
	if _, err := resolver.LookupHost(t.Context(), "other.test."); err == nil || !strings.Contains(err.Error(), "errno 64") {
		t.Errorf("other.test failed with %v; expected errno 64", err)
	}
}
