# `pailfs list` printed a URL that SQL opened as another volume

**Found by** an independent tester (a model), as a gap of [an earlier fix](listing-omits-a-directory-with-a-control-character.md).

**Symptom.** The directory `a?writer=true` was listed as it is, so its `ATTACH` fenced the writer of `a`. A directory whose name is not UTF-8 was omitted.

**Cause.** Only `%` was escaped, and a listing returns keys, which are UTF-8 without control characters.

**Fix.** A name is percent-encoded unless every interface reads it literally. That includes one that looks like a credential, which the parser refuses.
`list` also walks the directory tree, and lists each directory whose name is no key by its own URL. A bucket's prefix has only one spelling, so a new one cannot contain `%3F` before `NAME=`.

**Wrong guess.** That `%3F` is enough. For SQLAlchemy, it also starts the options if one follows it, so `=` is escaped too.

**Rejected.** Refusing directories that are not UTF-8, which would include every volume below such a home directory.

**Cost.** One more walk of the directory tree. SQL needs a final `?` to attach an existing bucket prefix that has `%3F` before an option's name and `=`.

**Test.** `test_each_listed_directory_url_selects_its_volume_in_sql` and `test_reader_takes_no_option_from_the_name_of_its_volume`.
