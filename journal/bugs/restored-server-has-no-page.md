# A restored server with no host showed no page

- **Found by** a model that used the web app in Chromium.
- **How it showed.** After `hearth restore`, with the host out of reach, every page was "This page cannot be shown", with no menu and no way to sign out.
- **Cause.** Reading a restored record fails until the host has listed the retractions. Most pages list some of the member's edits with their records, and any error replaced the whole page.
- **Fix.** A list says that such an edit's text is held back. A pane that fails leaves the menu, and a page that fails has Sign out.
- **Test.** `details.test.js`: "a restored server that cannot reach its host…".
- **Cost.** None.
