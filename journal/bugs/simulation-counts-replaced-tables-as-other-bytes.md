# The simulation counted replaced tables against the manifest's fixed limit

**Found by** the simulation: seed 598, under a timing that has since changed.

**Symptom.** "manifest size": 27 KB besides inline objects and table references, against a limit of 24 KB, after a merge of about 430 tables.

**Cause.** The checker allows one reference for each table. A merge moves the references that it replaces into its entry of the commit journal, where they stay until a segment has that entry. The checker counted them as other bytes.
The seed no longer fails, so 1,500 seeds were measured instead. The largest case of this kind had 18,203 other bytes, of which 17,283 were such references. The simulation's tables have as few as 4 entries, and the product's 32,768.

**Fix.** The checker allows the references that only the journal has, by their exact size. The limit is unchanged, and so is the product.

**Lead.** One of those seeds reached 21,971 other bytes with 25 entries that no segment had yet, and few references. The journal may have 64 KiB before a segment is due, so another timing could exceed the limit that way.
