# A photo's position

## The problem

A photo went to every reader of a public group as it was, with the position of its owner's home in its EXIF. A record pins its files by hash, so
the only moment to clean one is before it is attached.

## Options

| Option | Verdict |
|---|---|
| Decode and encode again | Not built. It loses quality, needs a decoder for HEIC, and runs decoders on bytes from anywhere. |
| Remove the known places: EXIF and XMP | The position is also in IPTC, comments, makers' own segments, and the whole JPEG or video that phones put after the image. |
| Keep only what shows the picture | Chosen. A place that we have never heard of goes too. |

`img-parts` takes JPEG, PNG and WebP apart, and `kamadak-exif` reads the orientation and writes an EXIF that has nothing else. We looked at
`little_exif` for HEIC, but it edits EXIF and not the other places. HEIC, AVIF and MP4 find their pixels by offset, so they are
overwritten in place, and a parser that gives no offsets is no help. Their boxes and GIF's blocks are therefore walked by our own code.

## What we got wrong

- `img-parts` treats all after a JPEG's first scan header as that scan, so appended images would have stayed. It is now given each stretch between scans.
- It leaves WebP's flag for XMP set when the chunk goes. Our own tests passed, and `webpinfo` reported the file as wrong.

## How it was checked

Each sample in `crates/hearth-home/tests/photos` was decoded before and after, by ffmpeg or libheif, and all seven gave the same pixels. exiftool
then found no position in any. The samples come from those encoders; no file from a real phone was tried.

## What it costs

An HDR gain map in a JPEG, a depth map and a motion photo's video go with the rest. A video whose track logs positions among its frames is refused.
