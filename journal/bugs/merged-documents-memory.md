# Documents with many members exceeded the memory of a tablet

**Found by** a model tester of reverts, documents and purges.

**Symptom.** Clients read two documents of 444,000 short members, from 12 concurrent patches each. The tablet used 227 MiB.

**Cause.** The merge kept its members in one slice, 88 B each, and copied it at each growth. It also cloned each name twice.

**Fix.** A large merge grows by pages of 4,096 members, and a name without escapes shares the bytes of its JSON text. The case then used 161 MiB.

**Cost.** One more comparison per access to a member.

**Tests.** `TestMergeOfManyMembersAllocatesEachOnce`, `cases/memory/merged_documents_exceed_memory.py`.
