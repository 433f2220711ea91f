"""Run by Blender, which saves to a temporary file and renames it, and maps a scene to load it."""
import array
import os
import random
import sys

import bpy

sys.dont_write_bytecode = True
sys.path.append(os.path.dirname(__file__))
from steps import clock, digest, main

MESHES = 50
VERTEX_BYTES = 16


def points():
    for mesh in sorted(bpy.data.meshes, key=lambda mesh: mesh.name):
        coordinates = array.array("f", bytes(12 * len(mesh.vertices)))
        mesh.vertices.foreach_get("co", coordinates)
        yield coordinates


def save_scene(directory, megabytes):
    vertices = megabytes * 10**6 // MESHES // VERTEX_BYTES
    for number in range(MESHES):
        mesh = bpy.data.meshes.new(f"mesh{number}")
        mesh.vertices.add(vertices)
        mesh.vertices.foreach_set("co", [random.random() for _ in range(3 * vertices)])
        bpy.context.collection.objects.link(bpy.data.objects.new(mesh.name, mesh))
    with clock():
        bpy.ops.wm.save_as_mainfile(filepath=str(directory / "scene.blend"), compress=False)
    return digest(points())


def load_scene(directory):
    with clock():
        bpy.ops.wm.open_mainfile(filepath=str(directory / "scene.blend"))
    return digest(points())


main(globals())
