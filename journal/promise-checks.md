# Checks of the promises from outside

[lab/outside](../lab/outside/README.md) records calls on real nodes under faults, and judges them against [a fixed list of promises](../docs/promise-list.md). It has found L22, H14, W13 and W14.
