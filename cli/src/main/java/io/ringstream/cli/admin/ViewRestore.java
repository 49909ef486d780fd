package io.ringstream.cli.admin;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.View;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Views;
import java.util.Map;
import java.util.TreeMap;

/** Creates the views of a backup. Each is built from the restored links, with a new {@code now}. */
final class ViewRestore {
  private ViewRestore() {}

  static Map<String, View.Definition> definitionsOf(Views views) {
    var definitions = new TreeMap<String, View.Definition>();
    views.list().forEach(view -> definitions.put(view.id(), view.definition()));
    return definitions;
  }

  /** Never replaces a view of the cluster's own. Returns whether the cluster took them all. */
  static boolean run(
      Map<String, View.Definition> definitions,
      Views views,
      RestoreHistory history,
      Terminal terminal) {
    boolean all = true;
    for (Map.Entry<String, View.Definition> view : definitions.entrySet()) {
      if (history.hasDeletedView(view.getKey())) {
        terminal.note(
            "The view " + view.getKey() + " has been deleted since. It is not created again.");
      } else {
        all &= create(views, view.getKey(), view.getValue(), terminal);
      }
    }
    return all;
  }

  private static boolean create(
      Views views, String id, View.Definition definition, Terminal terminal) {
    try {
      views.create(id, definition);
      return true;
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT && refusal.code() != Code.INVALID_PREDICATE) {
        throw refusal;
      }
      terminal.note(
          "The view %s is left out. It was %s. %s"
              .formatted(id, definition.where(), refusal.detail()));
      return false;
    }
  }
}
