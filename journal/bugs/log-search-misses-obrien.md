# A search of the log for O'Brien found nothing

Status: fixed

The independent test of the operator's tools found it. Names were escaped as Rust's literals are, apostrophes included.

An apostrophe is written as it is.

It costs nothing that can be measured.

Test: `a_name_is_shown_as_it_is_written_but_on_one_line`.
