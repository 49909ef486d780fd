package io.ringstream.cli.admin;

import io.ringstream.api.View;
import io.ringstream.client.Views;
import java.util.Map;
import java.util.TreeMap;

/** Reads the views for a backup. */
final class ViewRestore {
  private ViewRestore() {}

  static Map<String, View.Definition> definitionsOf(Views views) {
    var definitions = new TreeMap<String, View.Definition>();
    views.list().forEach(view -> definitions.put(view.id(), view.definition()));
    return definitions;
  }
}
