package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.IntNode;

class AccessLogTest {
    @TempDir
    Path dir;

    @Test
    void aFloodIsBoundedAndPushesOutNobodyElsesLines() throws IOException {
        var log = new AccessLog(dir, 100);
        log.request(ApiCaller.OPERATOR, IntNode.valueOf(1));

        IntStream.range(0, 1000)
                .parallel()
                .forEach(_ -> log.request(ApiCaller.anonymous(Permission.NONE), IntNode.valueOf(2)));

        assertThat(dir.resolve("requests/operator.jsonl")).hasContent("1");
        try (Stream<Path> files = Files.list(dir.resolve("requests"))) {
            assertThat(files.mapToLong(file -> file.toFile().length())).containsExactlyInAnyOrder(2L, 100L, 100L);
        }
    }

    @Test
    void halfALineFromAPowerCutDoesNotSpoilTheNext() throws IOException {
        var log = new AccessLog(dir, 100);
        log.request(ApiCaller.OPERATOR, IntNode.valueOf(1));
        Path file = Files.writeString(dir.resolve("requests/operator.jsonl"), "{\"ti", StandardOpenOption.APPEND);

        log.request(ApiCaller.OPERATOR, IntNode.valueOf(2));

        assertThat(Files.readAllLines(file)).containsExactly("1", "{\"ti", "2");
    }
}
