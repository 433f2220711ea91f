"""USD scenes: one large text file, which is written in small calls, and many small layers."""
import numpy
from pxr import Sdf, Usd, UsdGeom, Vt
from steps import clock, digest, main

MESHES = 50
POINT_TEXT_BYTES = 38
LAYER_POINTS = 500


def add_mesh(stage, number, points):
    coordinates = numpy.random.default_rng().random((points, 3), dtype=numpy.float32)
    UsdGeom.Mesh.Define(stage, f"/mesh{number}").CreatePointsAttr(Vt.Vec3fArray.FromNumpy(coordinates))
    return coordinates


def load(path):
    with clock():
        stage = Usd.Stage.Open(str(path))
        meshes = sorted(stage.Traverse(), key=lambda prim: int(prim.GetName().removeprefix("mesh")))
        points = [UsdGeom.Mesh(prim).GetPointsAttr().Get() for prim in meshes]
    return digest(map(numpy.array, points))


def save_text(directory, megabytes):
    stage = Usd.Stage.CreateInMemory()
    meshes = [add_mesh(stage, number, megabytes * 10**6 // MESHES // POINT_TEXT_BYTES) for number in range(MESHES)]
    with clock():
        assert stage.GetRootLayer().Export(str(directory / "scene.usda"))
    return digest(meshes)


def load_text(directory):
    return load(directory / "scene.usda")


def save_layers(directory, count):
    stages = [Usd.Stage.CreateInMemory() for _ in range(count)]
    meshes = [add_mesh(stage, number, LAYER_POINTS) for number, stage in enumerate(stages)]
    root = Sdf.Layer.CreateAnonymous()
    root.subLayerPaths = [f"./layer{number}.usdc" for number in range(count)]
    with clock():
        for name, stage in zip(root.subLayerPaths, stages):
            assert stage.GetRootLayer().Export(str(directory / name))
        assert root.Export(str(directory / "scene.usda"))
    return digest(meshes)


def load_layers(directory):
    return load(directory / "scene.usda")


main(globals())
