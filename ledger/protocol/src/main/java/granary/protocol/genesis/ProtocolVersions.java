package granary.protocol.genesis;

import java.util.Optional;

/**
 * The versions of the protocol that this release runs. That is every one up to the newest, since an audit replays them all. A rule
 * that differs between two of them asks its block's {@link Epoch#version}, and never this class.
 */
public final class ProtocolVersions {
    /** The version of releases 0.2 to 0.4. The name of the links' protocol and all that epoch 0 signs keep this number for ever. */
    public static final int FIRST = 2;

    /** The version that release 0.5 brought. */
    public static final int THIRD = 3;

    /** The version that release 0.6 brought. */
    public static final int FOURTH = 4;

    private static final int NEWEST = 4;

    private ProtocolVersions() {}

    public static int newest() {
        return NEWEST;
    }

    public static boolean runs(int version) {
        return version <= NEWEST;
    }

    /** Says so if this release can neither run nor verify anything in that epoch. */
    public static Optional<String> obstacleIn(Epoch epoch) {
        return runs(epoch.version())
                ? Optional.empty()
                : Optional.of(("this release is too old: epoch %d runs version %d of the protocol, and it has none"
                                + " after version %d. Install the release that the other members run")
                        .formatted(epoch.number(), epoch.version(), NEWEST));
    }

    /** Says so if a feature, which the words name, needs a later version than that epoch runs. */
    public static Optional<String> lackIn(Epoch epoch, int version, String feature) {
        return version <= epoch.version()
                ? Optional.empty()
                : Optional.of(("%s needs version %d of the protocol, and this ledger still runs version %d."
                                + " Its members activate the next version by a charter")
                        .formatted(feature, version, epoch.version()));
    }

    public static void requireActive(Epoch epoch, int version, String feature) {
        lackIn(epoch, version, feature).ifPresent(words -> {
            throw new InactiveVersionException(words);
        });
    }

    public static void require(Epoch epoch) {
        obstacleIn(epoch).ifPresent(words -> {
            throw new ReleaseTooOldException(words);
        });
    }
}
