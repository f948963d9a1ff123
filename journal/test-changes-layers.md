# Changed tests of the fixes to layers

Checked by a model reviewer who did not write them.

| Test | Change | Verdict |
|---|---|---|
| `TestMachineDecides` | Three more rows | Stricter. No row has changed. |
| `undecided_layers_stop_sync_without_relay`, `deletions_free_no_space_in_layer_file` | Their markers of an expected failure are removed. | Stricter. The scripts are unchanged. |

The eleven commits remove no line from any test or case. No fix was undone for this check.
