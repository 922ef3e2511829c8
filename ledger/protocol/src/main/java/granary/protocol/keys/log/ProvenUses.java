package granary.protocol.keys.log;

import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.state.Seal;
import java.util.List;

/** The decoded entries of a page, the frontier before them, and the size that their log has under that seal. */
public record ProvenUses(MerkleFrontier before, List<KeyUse> uses, long size, Seal seal) {}
