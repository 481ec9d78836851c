#!/bin/bash
# Makes the samples beside it, with ffmpeg, jpegtran, cwebp, heif-enc, avifenc and exiftool.
# Each says "Tidewell" wherever it can say a place, and has a position in its EXIF.
set -euo pipefail
cd "$(dirname "$0")"

draw() { ffmpeg -y -v error -f lavfi -i smptebars=size=64x48:rate=5 "$@"; }

draw -frames 1 porch.png
draw -frames 1 -f mjpeg - | jpegtran -progressive -restart 1 >porch.jpg
draw -frames 2 porch.gif
draw -frames 1 -s 4x4 porch.tiff
cwebp -quiet porch.png -o porch.webp
heif-enc porch.png -o porch.heic
avifenc porch.png porch.avif
draw -frames 2 -metadata location=+52.9512+001.0123/ -metadata title=Tidewell porch.mp4
exiftool -q -overwrite_original -GPSLatitude=52.9512 -GPSAreaInformation=Tidewell \
  -XMP:City=Tidewell -IPTC:City=Tidewell -Comment=Tidewell -EXIF:Orientation#=6 porch.*

draw -frames 1 -s 4x4 porch.bmp
draw -frames 1 porch.mov.jpg
exiftool -q -overwrite_original -GPSAreaInformation=Tidewell -InteropIndex#=R03 -Gamma=2.2 porch.mov.jpg

# These also say it in a track of subtitles and inside their frames.
sound=(-f lavfi -i sine=sample_rate=8000)
log=(-i <(printf '1\n00:00:00,000 --> 00:00:01,000\nGPS (1.0, 52.9) Tidewell\n'))
note=(-bsf:v h264_metadata=sei_user_data=17ee8c60f84d11d98cd60800200c9a66+Tidewell)
draw "${sound[@]}" "${log[@]}" -t 0.6 -c:s mov_text "${note[@]}" -movflags faststart porch.logged.mp4
again() { ffmpeg -y -v error -i porch.logged.mp4 -map 0 "$@"; }
again -c copy -movflags frag_every_frame+empty_moov+default_base_moof porch.live.mp4
again -c:a libvorbis -metadata:s comment=Tidewell porch.webm
ffmpeg -y -v error -loop 1 -r 5 -i porch.mov.jpg "${sound[@]}" -t 0.2 -c:v copy -c:a pcm_s16le porch.mov

# Where ffmpeg finds each frame and sound.
for film in porch.mp4 porch.{logged,live}.mp4 porch.mov porch.webm; do
  ffprobe -v error -show_entries packet=codec_type,size,pos -of csv=p=0 "$film" |
    grep -E '^(video|audio)' >"$film.csv"
done
# porch.browser.webm is two seconds of a canvas, from Chromium's MediaRecorder with video/webm;codecs=h264.
