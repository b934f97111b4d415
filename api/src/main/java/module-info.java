// Every application has this module, so it names what the client and the test kit need of the JDK.
open module vatline.api {
    requires static org.jspecify;
    requires jdk.unsupported;

    exports dev.vatline.api;
    exports dev.vatline.api.spi;
}
