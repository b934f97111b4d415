package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.simulator.OtherJvm;
import dev.vatline.simulator.World;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostSettingsTest {
    interface Printer extends Remote {
        Promise<List<String>> print();
    }

    @SuppressWarnings({"DefaultLocale", "StringCaseLocaleUsage"})
    static final class CarelessPrinter extends Durable<Void> implements Printer {
        @Override
        public Promise<List<String>> print() {
            return Promise.of(List.of(
                    "title".toUpperCase(),
                    String.format("%,.2f", 1234.5),
                    DateTimeFormatter.ofPattern("d MMMM HH:mm").format(Instant.EPOCH.atZone(ZoneId.systemDefault()))));
        }
    }

    @Test
    void aProgramSeesNoneOfItsHostsSettings() throws IOException, InterruptedException {
        assertThat(OtherJvm.run(
                        HostSettingsTest.class,
                        "-Duser.timezone=America/Lima",
                        "-Duser.language=tr",
                        "-Duser.language.format=de",
                        "-Dfile.encoding=ISO-8859-1"))
                .containsExactly(
                        "TITLE",
                        "1,234.50",
                        "1 January 00:00",
                        "this JVM sets file.encoding, so programs could give other results here than on other nodes:"
                                + " remove -Dfile.encoding from its options");
    }

    static void main() {
        Client client = World.plan().regions("east").start().client("east");
        Printer printer = client.create("printer", Printer.class, Blueprint.of(CarelessPrinter.class));
        client.await(printer.print()).forEach(IO::println);
        try {
            HostSettings.requireStandard();
        } catch (IllegalStateException refusal) {
            IO.println(refusal.getMessage());
        }
    }
}
