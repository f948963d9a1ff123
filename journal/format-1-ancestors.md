# Waiting for the writes of the first release

This amends [the migration](migration.md), in which a hole covered every block of format 1, also as a parent.

## The problem

The scenario `upgrade` reported 3,525 reads of a state with a gap. A pruned node merged a block above a parent of format 1 that it had never seen, and got that parent's writes only in a later verification.
Three flags and a special case in the join tried to shorten that time.

## The options

| Option | For | Against |
|---|---|---|
| A pruned node fetches and merges blocks of format 1 | No snapshot | It cannot tell whether its hole has one. That was the earlier design, with witnesses and horizons in each fetch. |
| Reads wait for the verification | Small | An offline tablet would serve nothing. |
| **An unknown parent is missing, and only a snapshot or a peer's word supplies it** | It is the rule for any gap, and heads imply the state again. | One snapshot on every pruned node for each device that uploads such writes. Live blocks wait for it. |

A peer's word is a set of heads above the parent, which the node has merged. So a device without unsent writes causes no snapshot.
A snapshot in a dataset with format 1 is verified before its installation, since every base counts the zero dot. That moves a verification which followed anyway.

## What each run of the scenario found

| Violations of gap-free state | Cause | Fix |
|---|---|---|
| 3,525 | The covered parent | The rule above |
| 685 | A node's first hole carried its staged blocks of format 1, without their missing ancestor. | They stay staged. They are dropped once their versions are known, and carried once their parents are. |
| 6 | The migration's carrier revived a version on a node that had no name for it. | Such a carrier says that it descends from its original, and adds nothing. |
| 0, and then 45 | A relay that had taken a snapshot lacked the old name of a tablet's version, which stayed a conflict until a verification with another relay. | A version with the zero dot is also removed if the other side counts a descendant of it. |

Two of four later runs still ended with a false conflict, although no relay had lacked a name. A pruned tablet had carried its staged blocks, which a snapshot had already brought, since their names were not among the newest 16.
It now first marks the ancestors of every staged block whose versions it knows. A relay also keeps the name of a version that it removes by a counted descendant, for the tablets that have none.
One of the next five runs failed all the same. A tablet had rightly carried staged blocks that its snapshot lacked, but the fleet had overwritten them by then, and nothing asked for a verification while writes went on.
A node now asks its subscribers for one when it skips a carried version whose name no snapshot has. Asking the peers before carrying would avoid the conflict, but blocks with dots would wait above the staged ones meanwhile.

Two tablets also received up to 2.07 copies of each block, since they dropped those of format 1. A fetch now says that it would drop them, and the first prune waits for such a fetch.
The checker adds `format_1_blocks` to `merged_blocks`, and takes the final count from a node without a hole, so its limits are those from before the upgrade.

## Wrong guesses

- A snapshot with a key's 16 newest names passed the verification, and left an older version of format 1 as a conflict. Such a key is now requested with the local names.
- Own blocks in the journal could no longer merge after a rebuild, and were carried with a false loss report. After the catch-up, their parents of format 1 count as merged.
- A first snapshot of a single join block put its head at position 0, which also stands for every unknown parent. A child of such a parent then replaced that head (seed 1616 at 0fd2611).

## Loss reports

The journal's run now names one version of the device's last write of format 1. If a recovery finds that version, the loss of the carriers costs no write, and is not reported.
A write that is destroyed before the upgrade, together with the index, is a limit: the first release had no journal and no watermark, so nothing else names it.
