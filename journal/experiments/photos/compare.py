"""Attaches files from real encoders, and has real decoders compare what a reader gets.

    python3 compare.py target/debug/hearth

It needs ffmpeg, exiftool, ImageMagick, jpegtran, the WebP, AVIF and HEIF tools, and Pillow with pillow-heif.
Every file says "Tidewell" and gives a latitude of 52.9512 wherever it can, and is also tried with a photo appended.
"""

import hashlib
import json
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pillow_heif
from PIL import Image, ImageCms, ImageOps, ImageSequence

DRAW = "ffmpeg -y -v error -f lavfi -i testsrc2=size=128x96:rate=10:duration=2"
FILM = f"{DRAW} -f lavfi -i sine=duration=2"
TAGGED = "-metadata location=+52.9512+001.0123/ -metadata title=Tidewell -metadata:s handler_name=Tidewell"
LOGGED = f"{FILM} -i log.srt -map 0 -map 1 -map 2 {TAGGED}"
X265 = "-c:v libx265 -x265-params log-level=none"
NOTE = "-bsf:v h264_metadata=sei_user_data=17ee8c60f84d11d98cd60800200c9a66+Tidewell"
HDR = "-pix_fmt yuv420p10le -color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc"
STILLS = {
    "plain.png": f"{DRAW} -frames 1",
    "alpha.png": "convert plain.png -alpha set -channel A -fx i/w",
    "palette.png": "convert alpha.png -colors 16 -interlace PNG",
    "deep.png": "convert plain.png -depth 16 -define png:bit-depth=16",
    "moving.png": f"{DRAW} -f apng",
    "plain.jpg": "convert plain.png",
    "adobe.jpg": "exiftool -q plain.jpg -ColorSpace#=65535 -InteropIndex#=R03 -Gamma=2.2 -o",
    "cmyk.jpg": "convert plain.png -colorspace CMYK",
    "scans.jpg": "jpegtran -progressive -restart 1 plain.jpg >",
    "arithmetic.jpg": "jpegtran -arithmetic plain.jpg >",
    "lossy.webp": "cwebp -quiet alpha.png -o",
    "lossless.webp": "cwebp -quiet -lossless alpha.png -o",
    "moving.gif": DRAW,
    "layers.gif": "convert moving.gif -layers optimize -loop 3",
    "moving.webp": "gif2webp -quiet moving.gif -o",
    "plain.heic": "heif-enc -t 32 plain.png -o",
    "alpha.heic": "heif-enc alpha.png -o",
    "two.heic": "heif-enc plain.png alpha.png -o",
    "turned.avif": "avifenc --irot 1 --imir 0 alpha.png",
    "grid.avif": "avifenc --grid 2x1 plain.png",
    "moving.avif": "avifenc alpha.png alpha.png",
    "plain.bmp": f"{DRAW} -frames 1",
    "alpha.bmp": "convert alpha.png",
    "runs.bmp": "convert plain.png -colors 16 -compress RLE",
    "profile.bmp": "convert plain.png -profile wide.icc",
}
FILMS = {
    "plain.mp4": f"{FILM} {TAGGED} {NOTE}",
    "logged.mp4": f"{LOGGED} -c:s mov_text -movflags faststart",
    "logged.mov": f"{LOGGED} -c:s mov_text -timecode 01:02:03:04 -movflags use_metadata_tags",
    "turned.mov": "ffmpeg -v error -i plain.mp4 -c copy -metadata:s:v rotate=90",
    "hdr.mov": f"{FILM} {TAGGED} {X265}:max-cll=900,300 {HDR} -tag:v hvc1",
    "live.mp4": f"{FILM} {TAGGED} -g 5 -movflags frag_keyframe+empty_moov",
    "late.mp4": f"{LOGGED} -c:s mov_text -g 5 -movflags frag_keyframe+default_base_moof",
    "dash.mp4": f"{FILM} {TAGGED} -g 5 -movflags dash+global_sidx+frag_keyframe",
    "av1.mp4": f"{FILM} {TAGGED} -c:v libaom-av1 -cpu-used 8 -c:a libopus",
    "vp9.mp4": f"{FILM} {TAGGED} -c:v libvpx-vp9 -c:a flac -strict -2",
    "mpeg4.mp4": f"{FILM} {TAGGED} -c:v mpeg4 -c:a ac3",
    "old.3gp": f"{FILM} {TAGGED} -c:v h263 -c:a aac",
    "jpeg.mp4": f"{FILM} {TAGGED} -c:v mjpeg -c:a libmp3lame",
    "jpeg.mov": "ffmpeg -v error -loop 1 -i plain.jpg -f lavfi -i sine -t 1 -c:v copy -c:a pcm_s16le -ac 2",
    "png.mov": f"{FILM} {TAGGED} -c:v png -c:a pcm_u8",
    "prores.mov": f"{FILM} {TAGGED} -c:v prores -c:a pcm_s24be -ar 96000",
    "ima.mov": f"{FILM} {TAGGED} -c:a adpcm_ima_qt",
    "ulaw.mov": f"{FILM} {TAGGED} -c:a pcm_mulaw -ac 2",
    "alac.mov": f"{FILM} {TAGGED} -c:a alac",
    "memo.m4a": f"{FILM} -vn -metadata location=+52.9512+001.0123/ -metadata comment=Tidewell",
    "logged.webm": f"{LOGGED} -c:v libvpx-vp9 -pix_fmt yuva420p",
    "live.webm": f"{FILM} {TAGGED} -c:v libvpx -c:a libvorbis -f webm - >",
    "logged.mkv": f"{LOGGED} {NOTE} -attach plain.jpg -metadata:s:t mimetype=image/jpeg",
    "hdr.mkv": f"{FILM} {TAGGED} {X265} {HDR} -c:a aac",
}
REFUSED = {"a.tiff": "convert plain.png", "a.avi": FILM, "a.flv": FILM, "a.m2ts": FILM, "a.ogv": FILM}
TAG = (
    "exiftool -q -m -overwrite_original -GPSLatitude=52.9512 -GPSAreaInformation=Tidewell -XMP:City=Tidewell"
    " -IPTC:City=Tidewell -Comment=Tidewell -EXIF:Orientation#=6"
)
LOOKS = "-Orientation -Rotation -ColorSpace -InteropIndex -Gamma -ProfileDescription -AnimationIterations"
STREAMS = "codec_name,width,height,pix_fmt,color_space,color_transfer,color_primaries,channel_layout"


def run(command: str) -> str:
    done = subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stdout} {done.stderr}")
    return done.stdout + done.stderr


def still(name: str) -> object:
    with Image.open(folder / name) as image:
        frames = [ImageOps.exif_transpose(frame).convert("RGBA").tobytes() for frame in ImageSequence.Iterator(image)]
        pillow = hashlib.sha256(b"".join(frames)).digest(), image.info.get("icc_profile"), image.info.get("duration")
    if name.endswith(".avif"):
        return pillow, run(f"avifdec {name} out.png >/dev/null && convert out.png -format '%#' info:")
    if name.endswith(".heic"):
        return pillow, run(f"heif-convert --quiet {name} out.y4m >/dev/null; cat out*.y4m | sha256sum; rm out*.y4m")
    return pillow, run(f"convert -quiet {name} -auto-orient -format '%# %T ' info:"), run(f"exiftool -s {LOOKS} {name}")


def film(name: str) -> object:
    decoder = "-c:v libvpx-vp9" if "logged.webm" in name else ""
    frames = run(f"ffmpeg -v error {decoder} -i {name} -map 0:V? -map 0:a -f framemd5 -")
    probe = f"ffprobe -v error -show_entries stream={STREAMS}:stream_side_data=rotation -of csv {name} -select_streams"
    return frames, run(f"{probe} V"), run(f"{probe} a"), run(f"ffmpeg -v error -ss 1.2 -i {name} -map 0:a -f md5 -")


def published(name: str) -> str:
    member = f"{hearth} --home dev/home-a --json"
    uri = json.loads(run(f"{member} post {group} general '' --attach {name}"))["uri"]
    run(f"{member} save {uri} got-{name}")
    return f"got-{name}"


def faults(name: str) -> list[str]:
    (folder / f"long-{name}").write_bytes((folder / name).read_bytes() + (folder / "plain.jpg").read_bytes())
    got, look = published(name), film if name in FILMS else still
    data = (folder / got).read_bytes()
    checks = {
        "looks different": look(got) == look(name),
        "has its place": b"Tidewell" not in data and b"52.9512" not in data,
        "has a position": not run(f"exiftool -q -q -ee -a -location:all -gps:all {got}"),
        "changes when cleaned again": (folder / published(got)).read_bytes() == data,
        "keeps what was appended": name == "live.webm" or (folder / published(f"long-{name}")).read_bytes() == data,
    }
    return [fault for fault, is_right in checks.items() if not is_right]


def is_right(name: str) -> bool:
    try:
        found = ["is taken"] * bool(published(name)) if name in REFUSED else faults(name)
    except RuntimeError as error:
        found = [] if name in REFUSED else [str(error)]
    print(name, found or "right")
    return not found


pillow_heif.register_heif_opener()
hearth = Path(sys.argv[1]).resolve()
with tempfile.TemporaryDirectory() as made:
    folder = Path(made)
    (folder / "log.srt").write_text("1\n00:00:00,000 --> 00:00:02,000\nGPS (1.0123, 52.9512) Tidewell\n")
    (folder / "wide.icc").write_bytes(ImageCms.ImageCmsProfile(ImageCms.createProfile("sRGB")).tobytes())
    for name, command in STILLS.items():
        run(f"{command} {name}")
    run(f"{TAG} *.jpg *.png *.webp *.gif *.heic turned.avif grid.avif")
    run("exiftool -q -overwrite_original '-ThumbnailImage<=scans.jpg' plain.jpg lossless.webp plain.heic")
    run("exiftool -q -overwrite_original '-ICC_Profile<=wide.icc' scans.jpg deep.png lossy.webp layers.gif")
    for name, command in (FILMS | REFUSED).items():
        run(f"{command} {name}")
    with subprocess.Popen([hearth, "dev", "--dir", folder / "dev"], stdout=subprocess.PIPE, text=True) as dev:
        try:
            next(line for line in dev.stdout or [] if "Ctrl-C" in line)
            group = json.loads(run(f"{hearth} --home dev/home-a --json group create Photos"))["group"]
            results = [is_right(name) for name in STILLS | FILMS | REFUSED]
        finally:
            dev.send_signal(signal.SIGINT)
print(f"{sum(results)} of {len(results)} are right")
sys.exit(not all(results))
