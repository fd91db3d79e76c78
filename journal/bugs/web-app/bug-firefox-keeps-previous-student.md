# In Firefox, "Not you?" did nothing

**Found by** an independent browser test. The next student at a tab stayed the previous one, with her rover and programs.

**Cause.** The button, like a link that is opened again, navigated to the open URL and relied on `popstate`, which only Chromium fires for that.

**Fix.** The button clears the identity and reloads. For the link, the page also listens to the Navigation API; a Firefox without that needs the button.

**Test.** "the next student at a tab of Firefox is asked for a name" in `firefox.test.js`.
