# The results CSV misled spreadsheets, and history rows differed between clients

An independent installation test opened a round's CSV. It had no byte order mark, unlike that of an experiment, and a German spreadsheet read the time 17.600
as 17600. It now has the mark unless it is ASCII, and times have a fourth decimal, which no locale takes for a group of thousands.

An independent fault test compared the rows of an arena's history. The command line put the arena's name into the column `experiment`, and both SDKs left it empty.
They now name it too.

Tests: the results in match_test.cpp, and "both SDKs name the arena in the CSV of its history" in tests/e2e/python.test.js.
