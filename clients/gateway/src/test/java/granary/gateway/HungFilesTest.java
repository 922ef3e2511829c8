package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B3263. Opening a named pipe waits for a writer, as any file does on a volume that hangs. */
class HungFilesTest extends SilentLedgerFixture {
    @Test
    void aTokenWhoseFileHangsGetsAnAnswerAndHoldsUpNobodyElse() throws IOException, InterruptedException {
        String token = config.tokens().create("reader", TokenGrant.unlimited(Permission.READ), Optional.empty());
        Path file = config.tokens().folder().resolve("reader.json");
        try (var _ = hanging(file)) {
            List<CompletableFuture<HttpResponse<String>>> answers = Stream.generate(() -> http.sendAsync(
                            request("/v1/accounts/0?wait=1")
                                    .header("Authorization", "Bearer " + token)
                                    .build(),
                            HttpResponse.BodyHandlers.ofString()))
                    .limit(2L * Runtime.getRuntime().availableProcessors())
                    .toList();

            assertThat(answers).map(CompletableFuture::join).allSatisfy(answer -> {
                assertThat(answer.statusCode()).isEqualTo(503);
                assertThat(answer.body()).contains("the token's file");
            });
            assertThat(send(request("/v1/genesis").header("Authorization", "Bearer " + token()))
                            .statusCode())
                    .isEqualTo(200);
            while (!send(request("/ready")).body().contains("tokens hangs")) {
                Thread.onSpinWait();
            }
        }
    }

    @Test
    void theTableOfIbansHoldsNoRequestForEver() throws IOException, InterruptedException {
        try (var _ = hanging(config.ibans())) {
            assertThat(send(request("/v1/payment-files/any?wait=1")).body())
                    .contains("the disk has not given the IBANs");
        }
    }

    private static Closeable hanging(Path file) throws IOException, InterruptedException {
        Files.deleteIfExists(file);
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        return () -> {
            try (var _ = new RandomAccessFile(file.toFile(), "rw")) {
                Files.delete(file);
            }
        };
    }
}
