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
