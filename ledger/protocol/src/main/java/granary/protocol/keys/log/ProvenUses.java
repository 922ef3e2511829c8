package granary.protocol.keys.log;

import granary.protocol.state.Seal;
import java.util.List;

/** The decoded entries of a page, and the size that their log has under that seal. */
public record ProvenUses(List<KeyUse> uses, long size, Seal seal) {}
