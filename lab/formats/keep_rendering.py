"""Run by Blender: renders and saves into DIRECTORY, and loads each scene again, until the file LOG has WORDS in it."""
import sys
from pathlib import Path

import bpy

directory, log = (Path(word).absolute() for word in sys.argv[-3:-1])
directory.mkdir()
scene = bpy.context.scene
scene.render.engine, scene.render.resolution_percentage = "CYCLES", 5
scene.cycles.samples, scene.cycles.use_denoising = 1, False
frame = 0
while sys.argv[-1] not in log.read_text():
    frame += 1
    bpy.context.scene.frame_current = frame
    bpy.context.scene.render.filepath = str(directory / f"{frame}.png")
    bpy.ops.render.render(write_still=True)
    bpy.ops.wm.save_as_mainfile(filepath=str(directory / "scene.blend"))
    bpy.ops.wm.open_mainfile(filepath=str(directory / "scene.blend"))
    assert bpy.context.scene.frame_current == frame, "the scene is an old one"
    assert tuple(bpy.data.images.load(str(directory / f"{frame}.png")).size) == (96, 54), "the frame is broken"
assert frame > 0
print(frame, "frames and scenes were saved and read back")
