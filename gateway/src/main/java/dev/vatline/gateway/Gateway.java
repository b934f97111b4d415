package dev.vatline.gateway;

import dev.vatline.gateway.call.PlainCall;
import dev.vatline.gateway.capnweb.CapnWeb;
import dev.vatline.gateway.console.Console;
import dev.vatline.gateway.console.Monitoring;
import dev.vatline.gateway.session.Budget;
import dev.vatline.gateway.session.Sessions;
import dev.vatline.gateway.web.Routes;
import dev.vatline.gateway.web.WebServer;
import dev.vatline.node.WebPort;

/** All that a node serves on its web port. */
public final class Gateway extends WebServer {
    @Override
    protected void addRoutes(Routes routes, WebPort.Site site) {
        var sessions = new Sessions(site);
        CapnWeb.addRoutes(routes, sessions, new Budget(Runtime.getRuntime().maxMemory() / 4));
        PlainCall.addRoutes(routes, sessions);
        Monitoring.addRoutes(routes, site);
        Console.addRoutes(routes, site.node());
    }
}
