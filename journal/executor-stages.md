# The stages of a block
