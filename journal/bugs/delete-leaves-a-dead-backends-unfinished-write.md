# `delete` and `verify` leave what a dead backend was writing

Status: open

**Found by** a model's test of backups and the store's commands.

**Promise.** `delete` erases items with every copy of them.

**How it showed.** One of two backends was killed while it wrote a photo into a folder, and stayed down. After `delete` and `verify`, the bytes were still in `v2/incoming/`.

**Cause.** Only `Folder::sweep` removes a dead process's files. It runs when a backend starts or tries the store, and in `import`. A healthy fleet may do none of those for days.

**What to try.** No fix has been made. Call it in `delete` and `verify`. It takes only the files that no living process has locked.

**Test.** `delete-leaves-a-dead-backends-unfinished-write`, an expected failure. A limit on the size of files kills the backend in its write.
