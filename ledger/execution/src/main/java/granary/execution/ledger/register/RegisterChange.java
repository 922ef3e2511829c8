package granary.execution.ledger.register;

/** One block's change to the register: the patches that redo and undo it, and the hashes that it replaced. */
public record RegisterChange(LeafPatches redo, BlockUndo undo, ReplacedNodes nodes) {}
