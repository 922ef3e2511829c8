package granary.cli.operate;

import granary.member.ceremony.MemberFolder;
import granary.member.ceremony.PublicFiles;
import granary.protocol.crypto.PublicKey;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option by which a new member names a governance key that it has made on another machine. */
final class GovernanceKeyOption {
    @Option(
            names = "--governance-key",
            paramLabel = "KEY",
            description = "What 'charter key' printed on your offline machine (default: make DIR.governance.key).")
    private @Nullable String key;

    Optional<PublicKey> given() {
        return Optional.ofNullable(key).map(PublicFiles::key);
    }

    /** Says where the key was made, if it was. */
    Optional<String> advice(MemberFolder folder) {
        return key != null
                ? Optional.empty()
                : Optional.of(
                        "Your vote on charters and recoveries is the file %s. Move it to a machine that stays offline, and back it up."
                                .formatted(folder.governanceKeyFile()));
    }
}
