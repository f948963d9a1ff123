# An index misread its declaration, a repeated name, or half a surrogate pair

**Found by** a model tester.

**Symptom.** A space after a comma gave an index without results. A nested name that a value repeats was indexed by its first value. A page that ended with half a surrogate pair could not be continued.

**Cause.** The declaration fell back to the dotted form of the Go API. The search stopped at the first match. A query's values were validated more strictly than stored ones.

**Fix.** A declared member must start with `/`. The last match counts. Both kinds of value are read with the same options.

**Other places.** `mobile` parses declarations with the same function, and `equal`, `from` and `to` are read like `start_after`.

**Cost.** Each index is built again once after the upgrade, and queries scan until then. Each indexed member reads the whole object.

**Tests.** `TestMembersFollowJSONPointers`, and the cases `index_accepts_member_that_is_no_pointer`, `index_takes_first_of_repeated_nested_names` and `half_surrogate_ends_index_paging`.
