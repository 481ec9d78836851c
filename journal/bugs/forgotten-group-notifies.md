# A forgotten group still sent notifications

- **Found by:** a model reading the code.
- **How it showed:** A member left a public group and forgot it. A reply there was still announced, because a housemate followed the group.
- **Cause:** Notifications went through every group whose view the member may see, and anyone may see a public one.
- **Fix:** They pass over forgotten groups, as the menu does.
- **Test:** "a group that was forgotten sends no notice, though a housemate still follows it", in a browser.
- **Cost:** None.
