# Credentials: handshake size, renewal and revocation

## Handshake size

Some connections carry only 50 kB before they are cut, and an idle tablet has 50 B/s. Bytes of TCP payload in both
directions, up to and including one echoed 1-byte frame (`go test ./internal/transport -v -run Overhead`):

| Key exchange | Full | Resumed |
|---|---|---|
| Go's default, X25519MLKEM768 | 4,151 | 3,722 |
| **X25519** | 1,831 | 1,402 |

Both rows use Ed25519 certificates without extensions, no server name and no CA certificate on the wire. Dropping the
hybrid exchange saves 2,320 B, or 4.6% of such a connection, and gives up protection against later quantum decryption.

Resumption gains less than expected: 429 B and no round trip. The ticket contains the client's certificate and travels
in both directions. A frame costs 22 B of TLS record and 1 B of header below 32 B of payload; frames of one `Send` share
the record. We wrote that framing instead of using a stream multiplexer, since two lanes need no flow control of their own.

Enrolling a device takes 0.19 ms, without writing its file (`BenchmarkEnroll`).

## Renewal

Certificates must renew without a visit, no tablet may hold the CA key, and a revoked device must not renew. These
options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| The CA key on every relay | One stolen relay ends the fleet. |
| Relays as intermediate CAs | A stolen relay creates any name, and revoking it locks out every tablet that it renewed. |
| One online CA node, reached through the relays | Renewal silently depends on a node that the operator must remember to run. |
| **A relay extends a CA-signed certificate** | Chosen. |

The tablet presents the renewal, its original certificate and the relay's. The renewal must repeat the original's name,
role and key, so a relay cannot create an identity. That makes it safe to honour a revoked relay's renewals, capped at one
lifetime after the revocation because the relay could backdate them. The cost is two more certificates per handshake.

The first idea let relays renew each other too. A verifier would then have to check the renewer's own expiry, and so
on without end, or skip it, which makes relay expiry meaningless. So relay certificates openly never expire. That also
solves wrong clocks: a tablet needs no time to verify a relay, and the relay's clock alone decides about renewal.

## Revocation

A revocation names a device, for ever. Revoking "certificates issued before T" would allow the name's reuse, but fails
open when the CA machine's clock or a restored fleet directory is wrong.

Each hello carries an 8-byte digest of the set, which is all that equal sets cost. On a mismatch both sides send 64
bucket digests (512 B), and then the buckets that differ. Sending the whole list is simpler, but at about 85 B each, 600
revocations exceed a 50 kB connection and would restart on every reconnect. Buckets also bound memory: what a stalled
peer is owed is one 64-bit mask.
