//! The catalog changes that may reach the WAL. All others commit by a checkpoint.
//!
//! A replay runs a catalog change again in another session, with another search path, alias, time zone
//! and set of functions. A change is on the list only if its replay evaluates no expression and
//! resolves no name other than those of the entry and its schema. Each addition must say why.

/// The type of one version of a catalog entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    /// The name has no entry: the version before a `CREATE`, or after a `DROP`.
    Absent,
    /// `RENAME TO` puts this after the entry under its old name, and before it under its new one.
    RenameMarker,
    /// A schema.
    Schema,
    /// DuckDB's record that an entry depends on its schema.
    SchemaMembership,
    /// A table.
    Table,
    /// A view.
    View,
    /// Any other type, including those of later DuckDB releases.
    Other,
}

/// One version of a catalog entry.
#[derive(Debug, Clone, Copy)]
pub struct EntryDescription {
    /// Its type.
    pub kind: EntryKind,
    /// Whether it depends on an entry that is not a schema, such as a type or a sequence.
    pub has_dependencies: bool,
    /// Whether it has a generated column, or a default that is not a constant.
    pub has_expressions: bool,
    /// Whether it has a constraint other than `NOT NULL`, `UNIQUE` and `PRIMARY KEY`.
    pub has_other_constraints: bool,
}

impl EntryDescription {
    fn is_self_contained(self) -> bool {
        !(self.has_dependencies || self.has_expressions || self.has_other_constraints)
    }
}

/// Returns whether the replacement of the version `old` by `new` may be written to the WAL.
#[expect(clippy::match_same_arms, reason = "each entry of the list has its own justification")]
pub fn is_allowed_in_wal(old: EntryDescription, new: EntryDescription) -> bool {
    use EntryKind::{Absent, RenameMarker, Schema, SchemaMembership, Table, View};
    match (old.kind, new.kind) {
        // CREATE SCHEMA: the WAL entry has only the name.
        (Absent, Schema) => true,
        // CREATE TABLE: the entry has the resolved column types, and the table and its keys start
        // empty. Rows follow as values, so a constant default is never evaluated.
        // CREATE VIEW: the entry has the query and its columns, and a replay does not bind the query.
        (Absent, Table | View) => new.is_self_contained(),
        // DROP: the entry has only the name. An index, trigger or owned sequence that is dropped
        // with it, and a table at the other end of a foreign key, are changes of their own.
        (Table | View, Absent) => old.is_self_contained(),
        // RENAME TO: the entry has the two names. A replay copies the definition, which has no
        // expression to bind again, and keeps the storage.
        (Table | View, RenameMarker) => old.is_self_contained(),
        (RenameMarker, Table | View) => new.is_self_contained(),
        // These write nothing to the WAL. The replay of the entry's own change recreates them.
        (Absent, RenameMarker | SchemaMembership) | (RenameMarker | SchemaMembership, Absent) => {
            true
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use EntryKind::{Absent, Other, RenameMarker, Schema, SchemaMembership, Table, View};

    use super::*;

    const KINDS: [EntryKind; 7] =
        [Absent, RenameMarker, Schema, SchemaMembership, Table, View, Other];

    fn describe_plain(kind: EntryKind) -> EntryDescription {
        let (has_dependencies, has_expressions, has_other_constraints) = Default::default();
        EntryDescription { kind, has_dependencies, has_expressions, has_other_constraints }
    }

    fn is_plain_change_allowed(old: EntryKind, new: EntryKind) -> bool {
        is_allowed_in_wal(describe_plain(old), describe_plain(new))
    }

    #[test]
    fn allows_the_creation_rename_and_drop_of_plain_tables_and_views() {
        for kind in [Table, View] {
            for versions in
                [Absent, kind, RenameMarker, Absent, RenameMarker, kind, Absent].windows(2)
            {
                assert!(is_plain_change_allowed(versions[0], versions[1]), "{versions:?}");
            }
        }
    }

    #[test]
    fn allows_no_alter_and_no_unknown_type() {
        for kind in KINDS {
            assert!(!is_plain_change_allowed(kind, kind), "{kind:?}");
            assert!(!is_plain_change_allowed(kind, Other) && !is_plain_change_allowed(Other, kind));
        }
    }

    #[test]
    fn allows_only_the_creation_of_a_schema() {
        for kind in KINDS {
            assert_eq!(is_plain_change_allowed(kind, Schema), kind == Absent);
            assert!(!is_plain_change_allowed(Schema, kind));
        }
    }

    #[test]
    fn allows_no_change_of_an_entry_that_is_not_self_contained() {
        let table = describe_plain(Table);
        let entries = [
            EntryDescription { has_dependencies: true, ..describe_plain(View) },
            EntryDescription { has_dependencies: true, ..table },
            EntryDescription { has_expressions: true, ..table },
            EntryDescription { has_other_constraints: true, ..table },
        ];
        for entry in entries {
            for other in KINDS.map(describe_plain) {
                assert!(!is_allowed_in_wal(entry, other) && !is_allowed_in_wal(other, entry));
            }
        }
    }
}
