# Two browser tests lost what they meant to click

**Who found it.** CI on a crowded machine.

**How it showed.** `GateBrowserTest` once clicked a Cancel button that was no longer in the page. `ProgressBrowserTest` waited in vain for a saved page's note.

**Cause.** Asking a cancelled query again draws its screen anew. By reading, the old screen's own polling showed "running" first, so the test found the old button. And a saved page no longer has links to issues, which the second test had followed.

**Fix.** `Browser.click` looks for its target again if that has gone, within its ten attempts. The second test requires that there is no such link, and opens the address itself.

**Test.** Those two.

**Cost.** None.
