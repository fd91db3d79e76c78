# A short title in Cyrillic was refused without a usable reason

**Found by** an independent installation test. A title has at most 64 bytes, so 46 Russian characters were "too long". The page compiles a scene with the servers' code, and accepts no more than they do.

**Fix.** The editor says how many of the characters fit, and the error for a file has the size. The limit stays, because nodes of 0.4.0 would refuse a larger title.

**Tests.** "the scene editor describes a refused field" in `web_messages.test.js`, and `SceneDocument.FilesSavedOnWindowsWork`, whose check for curly quotes also fails without its fix.
