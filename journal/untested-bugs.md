# Open bugs that have no test yet

Model testers showed each of these on the real programs, with a control that holds, unless it says otherwise. There was no time to fix them.

| Finder's area | How it showed | Cause |
|---|---|---|

## Pages that say `no fix` too soon

A second reader found that these show only that no fix was built. The remedies are argued, and untried.

| Page | Remedy |
|---|---|
