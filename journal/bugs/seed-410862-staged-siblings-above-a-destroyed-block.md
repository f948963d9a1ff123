# Seed 410862: staged blocks above a destroyed one

Seed 410862 of commit cb597fe fails with `tablet1 has every block, and still 512 staged and 1 missing`. The product does what is documented, and the check is too narrow. Neither was changed.

Two corruptions destroy an unreplicated block of tablet1. `addSiblings` puts 512 blocks of other authors above it. Those authors are no nodes, so nobody can supply the parent.
tablet1 reports the loss, and reissues its own 610 writes. It may not reissue the others, so they stay staged, where `dagkv export --staged` can save them.

`awaitsOnlyAbandoned` accepts that on every node but the salvaged one. `awaitsOnlyLostBlocks` accepts it there only if the seed has destroyed a block on purpose.
Without the condition `n != m.salvage.node`, the seed passes with the same trace digest. A correct check would still reject the salvaged node's own staged blocks.

At the failure, all 512 staged blocks have the author `sibling`. The one missing block, 2317f8, is a write of tablet1 that follows the destroyed one, and that tablet1 has given up for its reissue.
The release ca10ffe fails the seed in the same check, with 947 staged and 2 missing blocks, so this is no regression.
