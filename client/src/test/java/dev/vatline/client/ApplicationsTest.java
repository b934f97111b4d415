package dev.vatline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.vatline.api.Remote;
import dev.vatline.values.EnumShape;
import java.io.IOException;
import java.lang.module.Configuration;
import java.lang.module.ModuleFinder;
import java.net.InetAddress;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client runs in a JVM that its application has set up. */
class ApplicationsTest {
    /** Has used the JVM's cache before its node moves. */
    static final class Application {
        private Application() {}

        public static void main(String[] arguments) throws IOException {
            Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
            Files.writeString(hosts, "127.0.0.2 node.test\n");
            var _ = InetAddress.getAllByName("node.test");
            var names = FreshAddresses.unlessChosen();
            for (String line : new String[] {"", "127.0.0.3 node.test\n"}) {
                Files.writeString(hosts, line);
                System.out.println(names.apply("node.test"));
            }
            System.out.println(names.apply("::1").getFirst().isLoopbackAddress());
        }
    }

    @Test
    void aNodesNewAddressIsFoundThoughTheApplicationHasLookedUpItsOldOne(@TempDir Path folder) throws IOException {
        assertThat(addressesFound(folder)).containsExactly("[]", "[node.test/127.0.0.3]", "true");
    }

    @Test
    void anApplicationThatChoseHowLongToKeepAddressesGetsItsCache(@TempDir Path folder) throws IOException {
        assertThat(addressesFound(folder, "-Dsun.net.inetaddr.ttl=-1"))
                .containsExactly("[node.test/127.0.0.2]", "[node.test/127.0.0.2]", "true");
    }

    @Test
    void aJdkWithNoWayPastItsCacheIsRefusedWithTheOptionToSet() {
        assertThatIllegalStateException()
                .isThrownBy(() -> FreshAddresses.through("removedInALaterJdk"))
                .withMessageContaining("-Dsun.net.inetaddr.ttl=2");
    }

    @Test
    void aModularApplicationGetsTheJdkModuleThatValuesNeed() throws URISyntaxException {
        Path api = Path.of(
                Remote.class.getProtectionDomain().getCodeSource().getLocation().toURI());

        Configuration modules =
                Configuration.empty().resolve(ModuleFinder.of(api), ModuleFinder.ofSystem(), Set.of("vatline.api"));

        assertThat(modules.findModule("jdk.unsupported")).isPresent();
    }

    @Test
    void anEnumThatIsNotPublicIsAValueInAnOpenModule(@TempDir Path folder) throws IOException, ClassNotFoundException {
        Path module = Files.writeString(folder.resolve("module-info.java"), "open module shop {}");
        Path side = Files.writeString(folder.resolve("Side.java"), "package shop; enum Side { BUY }");
        ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(System.out, System.err, "-d", folder.toString(), module.toString(), side.toString());
        ModuleLayer boot = ModuleLayer.boot();
        Configuration modules =
                boot.configuration().resolve(ModuleFinder.of(folder), ModuleFinder.of(), Set.of("shop"));
        Class<?> type = boot.defineModulesWithOneLoader(modules, getClass().getClassLoader())
                .findLoader("shop")
                .loadClass("shop.Side");

        assertThat(EnumShape.of(type).constant("BUY")).hasToString("BUY");
    }

    private static List<String> addressesFound(Path folder, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName()));
        command.addAll(1, List.of(options));
        Process application = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        return new String(application.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();
    }
}
