# The histogram of handovers had no `+Inf` bucket

Status: fixed

The independent test of the operator's tools found it. Its last bound was the largest finite number, so every quantile was NaN.

The bound is infinite.

It costs nothing that can be measured.

Test: `a_histogram_ends_with_an_infinite_bucket`.
