"""OpenImageIO: a rendered frame, and a pack of tiled textures that is read through a renderer's texture cache."""
import math
import random

import numpy
import OpenImageIO as oiio
from steps import clock, digest, main

TEXTURE_SIDE = 2048
TILE_SIDE = 64
# A renderer shades one bucket of the picture at a time, and so wants tiles that lie together.
BUCKET_SIDE = 4 * TILE_SIDE


def write(path, pixels, tile_side):
    height, width, channels = pixels.shape
    spec = oiio.ImageSpec(width, height, channels, str(pixels.dtype).replace("float16", "half"))
    spec.tile_width = spec.tile_height = tile_side
    spec.attribute("compression", "none")
    with clock():
        output = oiio.ImageOutput.create(str(path))
        assert output.open(str(path), spec) and output.write_image(pixels) and output.close(), output.geterror()


def save_frame(directory, megabytes):
    side = math.isqrt(megabytes * 10**6 // 8)
    pixels = numpy.random.default_rng().random((side, side, 4), dtype=numpy.float32).astype(numpy.float16)
    write(directory / "frame.exr", pixels, tile_side=32)
    return digest([pixels])


def load_frame(directory):
    with clock():
        pixels = oiio.ImageInput.open(str(directory / "frame.exr")).read_image("half")
    return digest([pixels])


def buckets(textures):
    """The same shuffled order for the same number of textures."""
    corners = range(0, TEXTURE_SIDE, BUCKET_SIDE)
    places = [(texture, x, y) for texture in range(textures) for x in corners for y in corners]
    random.Random(0).shuffle(places)
    return places


def save_textures(directory, megabytes):
    shape = (TEXTURE_SIDE, TEXTURE_SIDE, 2)
    count = max(1, megabytes * 10**6 // math.prod(shape))
    textures = [numpy.random.default_rng().integers(256, size=shape, dtype=numpy.uint8) for _ in range(count)]
    for number, pixels in enumerate(textures):
        write(directory / f"texture{number}.tif", pixels, TILE_SIDE)
    return digest(textures[number][y : y + BUCKET_SIDE, x : x + BUCKET_SIDE] for number, x, y in buckets(count))


def load_textures(directory):
    cache = oiio.ImageCache()
    cache.attribute("max_open_files", 1000)

    def fetch(number, x, y):
        with clock():
            path = str(directory / f"texture{number}.tif")
            return cache.get_pixels(path, 0, 0, x, x + BUCKET_SIDE, y, y + BUCKET_SIDE, 0, 1, "uint8")

    return digest(fetch(*place) for place in buckets(len(list(directory.iterdir()))))


main(globals())
