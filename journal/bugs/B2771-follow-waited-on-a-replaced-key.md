# B2771: `follow` waited for ever on a replaced reading key

Fixed before any release had reading keys. Found by independent testing, by a model.

`follow` learnt that its key was retired from the directory that other commands keep in its folder. A folder with only the reading key has no such commands, so it went on saying that no executor had answered.

It now ends with 2 once more nodes than may lie refuse its key, and the look at the folder is gone. Nodes that lag behind a charter can end a follower with a brand-new key in the same way, and its unit then starts it again.
`FollowIT`'s two tests of a replaced key cover the new rule. The finder's script covered the folder with only a reading key.
