# Tablets did not dial reassigned LAN addresses

**Found by** a model tester. Two tablets that swapped addresses and swapped back did not connect. A site also ignored a tablet with a relay that had got a neighbour's earlier address.

**Cause.** An address entry kept the name of its earlier holder. `canDial` refuses an entry with the node's own name, or with that of a connected peer, and `AddDiscovered` counted the latter as verified.

**Fix.** An mDNS answer clears such a name (`revalidateName`), unless the link to that peer has the same host, or a handshake during that link has shown that the peer has both addresses.

**Rejected.** Clearing the name at every answer would dial a peer with two addresses after every query.

**Failed attempt.** The first regression tests passed without the fix: their first discovery preceded the 2 s without a relay, and dialled nothing.

**Cost.** One more handshake per link for a peer that answers at a second address.

**Tests.** `TestDiscoveryDialsFormerOwnAddress`, `TestDiscoveryDialsFormerAddressOfConnectedPeer`, and the cases `swapped_lan_addresses_split_site` and `reused_lan_address_hides_uplink`.
`TestDiscoveryDialsSecondAddressOfConnectedPeerOnce` bounds the cost.
