# `follow` turned to another channel after a restore

- **Found by:** a model testing the clients.
- **How it showed:** Two lost channels returned in the other order. `follow GROUP orders` then printed the posts of #chat, under a fresh mark.
- **Cause:** The stream kept its channel's number, which belongs to one epoch.
- **Fix:** It keeps the channel's id, and looks the number up in each epoch. Until the channel returns it prints no posts.
- **Test:** `a_follower_keeps_its_channel_when_a_new_epoch_gives_that_another_number`.
- **Cost:** None.
