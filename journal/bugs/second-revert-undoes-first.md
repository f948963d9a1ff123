# A second revert restored a member that the first had reverted

**Found by** a model tester of reverts, documents and purges.

**Symptom.** Two devices patched an order in turn, the second offline. After a revert of each, the order had the member of the first.

**Cause.** The revert merged every version that the selected writes had superseded, also one that an unselected write had superseded too.

**Fix.** One walk, in descending order of versions, follows the unselected versions as well, and excludes all that they supersede.

**Cost.** For a document, one block read per unselected version above the oldest one to merge.

**Tests.** `TestSecondRevertKeepsTheFirst`, `cases/reverts/second_revert_restores_reverted_member.py`.
