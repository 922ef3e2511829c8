package granary.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.genesis.Committee;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A verifier that is written from the page of formats must accept just the certificates that executors do. */
class DocumentedLimitsTest {
    @Test
    void anAcknowledgementAndAGroupNameAsManyBatchesAsThePageSays() throws IOException {
        assertThat(number(find("Acknowledgement +SignedHeader\\*u8 \\(1 to (\\d+)\\)"), 1))
                .isEqualTo(Acknowledgement.MAX_BATCHES);
        assertThat(number(find("Group +u16 place\\*u8 \\(1 to (\\d+)\\)"), 1))
                .isEqualTo(AvailabilityCertificate.Group.MAX_NAMES);
    }

    @Test
    void aCertificateMayBeAsLargeAsThePageSays() throws IOException {
        Matcher limit = find("at most (\\d+) \\+ ([\\d,]+) . max\\((\\d+), the storage quorum\\) bytes");
        Committee storage = Samples.genesis("full", 31, 60, 13).storage();

        assertThat(number(limit, 1) + number(limit, 2) * Math.max(number(limit, 3), storage.quorum()))
                .isEqualTo(AvailabilityCertificate.maxBytes(storage));
    }

    private static Matcher find(String pattern) throws IOException {
        Matcher found = Pattern.compile(pattern).matcher(Files.readString(Path.of("../../docs/formats.md")));
        assertThat(found.find()).as(pattern).isTrue();
        return found;
    }

    private static int number(Matcher found, int group) {
        return Integer.parseInt(found.group(group).replace(",", ""));
    }
}
