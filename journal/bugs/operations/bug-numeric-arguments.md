# The command line misread empty and zero-padded numbers

**Found by.** An independent test of the operator's tools.

**Symptom.** `token --arena ""` signed an account token, and `remove-student ID 010` removed student 8.

**Cause.** CLI11 reads an empty argument as absent or 0, and a leading zero as octal.

**Fix.** Every integer option takes only decimal digits.

**Test.** `test_empty_number_is_a_usage_error`, `test_number_with_leading_zeros_is_decimal`.

**Cost.** Hexadecimal arguments are refused.
