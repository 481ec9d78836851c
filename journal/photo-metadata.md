# A photo's position

## The problem

A photo went to every reader of a public group as it was, with the position of its owner's home in its EXIF. A record pins its files by hash, so
the only moment to clean one is before it is attached.

## Options

| Option | Verdict |
|---|---|
| Decode and encode again | Not built. It loses quality, needs a decoder for HEIC, and runs decoders on bytes from anywhere. |
| Remove the known places: EXIF and XMP | The position is also in IPTC, comments, makers' own segments, and the whole JPEG or video that phones put after the image. |
| Copy the file, blank the parts that are not listed, and refuse a video with a known sign of a log | Released in 56c5a26, and wrong: see below. |
| Begin with nothing, and copy what is needed | Chosen. A place that we have never heard of goes too. |

## Why the first cleaners failed

They were said to list what they kept, but did so only for the top levels of a file. A movie's data passed whole, and a phone leaves an old copy
of its header there, with the position. Tracks passed unless they held one of eight words, and formats passed unless they began with one of twenty
signatures. The words also refused innocent files, such as a HEIF with a JPEG preview.

Now a movie's copy begins as zeros, and takes only the samples that its tracks of pictures and sound point to. So a log needs no recognising: its
track is left out, and a video with one is taken where it used to be refused. Frames that are JPEGs are cleaned as photos are. In H.264 and H.265,
the messages that makers define for themselves become filling of the same length. The signatures remain only to know a picture under a false name.

The opposite fault was to drop what is needed. Spare `0xff` bytes before a restart marker ended a JPEG's scan, and a camera names Adobe RGB in EXIF
alone. So whatever is unknown and may be needed now refuses the file: a JPEG marker, a critical PNG chunk, a codec, a kind of item or an essential property.

Two traps were seen in time. QuickTime gives the size of a sample of plain sound as one byte, so following its tables would keep half of the sound or less.
And decoders read x264's version from its note, to make up for the faults of old versions, so that much of the note stays.

## Libraries

`img-parts` took JPEG, PNG and WebP apart, and is now used only by the tests. It treats all after a JPEG's first scan header as that scan, and giving
it each stretch between scans as a file cost a copy for each scan. It refuses a PNG for a bad checksum in a chunk that would be dropped, and leaves
WebP's flag for XMP set. Our own walks are no longer than the code that worked around it. The other containers find their pixels by offset, and a parser
that gives no offsets is no help. `kamadak-exif` reads and writes EXIF, `miniz_oxide` finds where a PNG's stream ends, and `quick-xml` reads SVG.

## How it was checked

[An experiment](experiments/photos/compare.py) makes 54 files with ffmpeg 5.1, ImageMagick, libheif, libavif, libwebp and jpegtran, and posts each.
Five are of kinds that must be refused. For the other 49, decoders gave the same pixels, frames, sound, timing, orientation and colour before and after,
and exiftool found no position. No file from a real phone was tried, and none of Apple's decoders.

A JPEG of 5 MB adds 29 MiB to a personal server's peak with one scan, and 37 MiB with 1,000.

## What it costs

- An HDR gain map in a JPEG, a motion photo's video, subtitles and chapters go with the rest.
- A JPEG with no end marker is refused, since its last scan cannot be told from a trailer without decoding it.
- Nothing moves in a movie, so what is blanked in the middle of one still counts towards the limit.
- Coded pixels and sound are not decoded, except for a PNG's, so bytes that pad them stay.

## Codecs and sizes

The video codecs that pass are H.264, H.265, AV1, VP8 and VP9, and in MP4 and QuickTime also MPEG-4, H.263, ProRes, JPEG and PNG. Subtitles, chapters and timed metadata go, since cameras log their way there.
So do a motion photo's video and a JPEG's HDR layer. A post's limit counts what is left, so the command line reads files of up to 32 MiB each, and the web app takes 5.75 MiB in all.
