"""The runs that take minutes."""

from tools import *

BLENDER = "blender --background --factory-startup --threads 4 --python-exit-code 1"


@scenario
def blender_renders_the_same_picture_while_a_node_is_killed(a, b, _, d, *__):
    def render(dir):
        report = sh(f"{BLENDER} scene.blend --render-output //frame --render-frame 1", cwd=dir)
        assert "Saved" in report, report

    with tempfile.TemporaryDirectory() as local:
        for dir in (local, a):
            sh(f"{BLENDER} --python {HERE}/blender_scene.py", cwd=dir)
        render(local)
        expected = Path(local, "frame0001.bmp").read_bytes()
        for texture in Path(local).glob("*.tga"):
            texture.unlink()
        render(local)
        assert Path(local, "frame0001.bmp").read_bytes() != expected, "the textures do not show"
    renderer = start(render, b)
    time.sleep(0.3)
    with down(2):
        assert renderer.is_alive()
        finish(renderer)
        assert (d / "frame0001.bmp").read_bytes() == expected


@scenario
def fsx_finds_nothing_in_a_million_operations(a, *_):
    together(lambda seed: fsx(a, 125_000, seed), range(8))


@scenario
def dbench_meets_no_error_on_three_nodes(*dirs):
    for dir, name in zip(dirs, "abc"):
        (dir / name).mkdir()
    together(lambda dir, name: dbench(dir / name, clients=4, seconds=60), dirs, "abc")


main()
