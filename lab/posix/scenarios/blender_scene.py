"""Run by Blender: makes a scene with large textures in the working directory, and saves it twice."""

import os

import bpy

bpy.data.objects.remove(bpy.data.objects["Cube"])
for number in range(8):
    image = bpy.data.images.new(f"texture{number}", 2048, 2048)
    image.generated_type = ("COLOR_GRID", "UV_GRID")[number % 2]
    image.file_format, image.filepath_raw = "TARGA_RAW", os.path.abspath(f"texture{number}.tga")
    image.save()
    material = bpy.data.materials.new(image.name)
    material.use_nodes = True
    nodes = material.node_tree.nodes
    texture = nodes.new("ShaderNodeTexImage")
    texture.image = bpy.data.images.load(image.filepath_raw)
    material.node_tree.links.new(texture.outputs["Color"], nodes["Principled BSDF"].inputs["Base Color"])
    bpy.ops.mesh.primitive_cube_add(size=1.2, location=[1.6 * (number >> axis & 1) - 0.8 for axis in range(3)])
    bpy.context.object.data.materials.append(material)

scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 8, False
scene.render.resolution_x, scene.render.resolution_y = 320, 240
# It has no room for a date or a path, so equal pictures are equal files.
scene.render.image_settings.file_format = "BMP"
bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath("scene.blend"))
bpy.ops.file.make_paths_relative()
bpy.ops.wm.save_mainfile()
