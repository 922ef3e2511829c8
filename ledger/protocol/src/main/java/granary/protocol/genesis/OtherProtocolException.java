package granary.protocol.genesis;

import granary.protocol.codec.MalformedException;

/** Thrown for a genesis of a protocol that this release does not speak. Trying again cannot help. */
public final class OtherProtocolException extends MalformedException {
    private static final long serialVersionUID = 1L;

    OtherProtocolException(int version) {
        super(("the genesis is for version %d of the protocol, and this release speaks versions %d to %d."
                        + " Run the release that the network's other members run")
                .formatted(version, ProtocolVersions.FIRST, ProtocolVersions.newest()));
    }
}
