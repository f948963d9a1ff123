# A refused `init` raised the directory's format

**Found by** a model tester of upgrades. After the refusal, the earlier release no longer started.

**Cause.** `Init` opened the store to test for data, and opening raises the format.

**Fix.** `checkNewDirectory` refuses a directory of any other format first. An empty replica of an earlier release is now refused too; delete it.

**Tests.** `TestRefusedInitKeepsAnEarlierFormat` and the case `refused_init_raises_directory_format`.
