# `delete` and `verify` leave what a dead backend was writing

Status: fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** `delete` erases items with every copy of them.

**How it showed.** One of two backends was killed while it wrote a photo into a folder, and stayed down. After `delete` and `verify`, the bytes were still in `v2/incoming/`.

**Cause.** Only `Folder::sweep` removes a dead process's files. It runs when a backend starts or tries the store, and in `import`. A healthy fleet may do none of those for days.

**Fix.** `delete` and `verify` remove the files there that no living process has locked. They make no directory for it, so a full disk does not stop them.

**Test.** `delete-leaves-a-dead-backends-unfinished-write`. A limit on the size of files kills the backend in its write.
