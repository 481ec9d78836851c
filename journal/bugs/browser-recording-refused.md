# A clip that Chromium recorded as H.264 was refused

- **Found by:** a model testing everyday use.
- **How it showed:** `post --attach` called the clip damaged, though the browser played it and the manual lists WebM.
- **Cause:** The cleaner expected settings in the track's header, and a length before each unit. Chromium writes neither, and parts the units with start codes.
- **Fix:** An H.264 or H.265 track with no settings is read by its start codes. Each unit is cleaned as before, and a frame with anything before its first unit is refused. Only H.264 was tried with a real recording.
- **Test:** `a_browsers_recording_keeps_its_frames_and_loses_the_messages_among_them`.
- **Cost:** None.
