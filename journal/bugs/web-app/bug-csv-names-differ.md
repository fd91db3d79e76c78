# The SDKs changed some names in CSV

- **Found by** an independent test of the clients, as a lead.
- **Symptom.** Python cut a body's name at a NUL character, and TypeScript dropped a leading U+FEFF. The command line kept both.
- **Cause.** Python passed names to the core as C strings, and `TextDecoder` strips a byte order mark by default.
- **Fix.** Names are passed with their sizes, and the decoder keeps the mark.
- **Test.** "both SDKs write a body's whole name to CSV" in tests/e2e/python.test.js.
- **Cost.** One more argument per name; not measured.

LibreOffice also showed the student `007` as 7, and `1e5` as 100000, although the field is quoted. A participant's name that would change as a number now gets an apostrophe, as a formula does,
which LibreOffice and scripts show. Names of bodies and experiments are left alone, because a script may use them as numbers. Test: `CsvMarksANameThatASpreadsheetWouldChangeAsANumber`.
