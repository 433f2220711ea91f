# Configuration and key files as people save them

## The problem
A sample of each file was written again in the ways that editors and people do, and a node was started on each: 26 variants of the configuration, and 10 of the key.
At ea180212, a comment after a value became a part of that value, and so did quotes. For `zone` or `name` nothing said so, and for `data` the node would start on a new, empty directory.
`name =` gave a node with no name. `True`, and lines that end in a bare carriage return, were refused.

## The choice
An INI library brings sections, escapes and continued lines, which would change what a backslash in an existing file means. So the few rules are our own, and only the decoding of text is a library's.

A `#` inside a word is text, as it was. One with a space on both sides begins a comment. `data = /disk #2` could be either, and a wrong guess would hide a node's data, so it is refused with its line and both remedies.

All 23 variants that mean the same are now read the same, where 19 were. An empty value or a missing line gives the default, and an empty file is refused. The key's variants needed no change.
