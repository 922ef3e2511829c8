package granary.backoffice.files;

import granary.client.GranaryClient;
import granary.client.journal.JournalAccess;
import granary.client.journal.JournalRecovery;
import granary.client.journal.MemberFeeds;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.client.journal.TaggedIds;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.function.Function;

/** The folder of the journal of files, with the recovery that all of one process's files share. */
public record FileJournalFolder(Path path, NeverPaidFile neverPaid, JournalRecovery recovery) {
    public static FileJournalFolder of(
            Path path, NeverPaidFile neverPaid, Genesis genesis, Signer memberKey, GranaryClient client) {
        TaggedIds ids = TaggedIds.ofMember(genesis, memberKey, "files");
        return new FileJournalFolder(
                path,
                neverPaid,
                new JournalRecovery(
                        genesis,
                        MemberFeeds.of(client),
                        access(path, neverPaid, genesis),
                        ids,
                        new PaymentFingerprints(ids),
                        InstantSource.system()));
    }

    /**
     * Creates the journal ahead of the first file, so that every copy of its surroundings has one and is noticed.
     *
     * @return whether the journal is such a copy, and has yet to recover
     */
    public static boolean prepare(Path path, NeverPaidFile neverPaid, Genesis genesis) {
        return access(path, neverPaid, genesis).use(journal -> journal.memory().isRecovering());
    }

    private static JournalAccess access(Path path, NeverPaidFile neverPaid, Genesis genesis) {
        return new JournalAccess() {
            @Override
            public <T> T use(Function<PaymentJournal, T> step) {
                return FileJournal.exclusively(path, genesis, neverPaid, record -> step.apply(record.journal()));
            }
        };
    }
}
