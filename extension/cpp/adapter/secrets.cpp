#include "adapter/secrets.hpp"

#include "duckdb/catalog/catalog_transaction.hpp"
#include "duckdb/main/secret/secret_manager.hpp"

namespace pailfs {
namespace {

// Returns whether `manager` is initialized. It has no getter for that, but then refuses every setting.
bool IsInitialized(SecretManager &manager) {
	try {
		manager.SetEnablePersistentSecrets(manager.PersistentSecretsEnabled());
		return false;
	} catch (const InvalidInputException &) {
		return true;
	}
}

// Searches the same secret types as httpfs and the azure extension.
SecretMatch FindBestMatch(ClientContext &context, SecretManager &manager, const string &path) {
	SecretMatch best_match;
	for (auto type : {"s3", "r2", "gcs", "aws", "azure"}) {
		auto match = manager.LookupSecret(CatalogTransaction::GetSystemCatalogTransaction(context), path, type);
		if (match.HasMatch() && match.score > best_match.score) {
			best_match = match;
		}
	}
	return best_match;
}

SecretMatch FindSecret(ClientContext &context, const string &path) {
	auto &manager = SecretManager::Get(context);
	if (IsInitialized(manager)) {
		return FindBestMatch(context, manager, path);
	}
	// Only persistent secrets exist. A lookup in the host's manager would forbid a later `SET secret_directory`.
	SecretManager private_manager;
	private_manager.SetEnablePersistentSecrets(manager.PersistentSecretsEnabled());
	private_manager.SetPersistentSecretPath(manager.PersistentSecretPath());
	private_manager.Initialize(*context.db);
	return FindBestMatch(context, private_manager, path);
}

void AppendParameter(rust::Vec<OptionValue> &parameters, const string &name, const Value &value) {
	if (!value.IsNull()) {
		parameters.push_back({StringUtil::Lower(name), value.ToString()});
	}
}

} // namespace

void ApplyMatchingSecret(ClientContext &context, Options &options) {
	auto match = FindSecret(context, string(options.get_url()) + "/");
	if (!match.HasMatch()) {
		return;
	}
	auto &secret = match.GetSecret().Cast<KeyValueSecret>();
	rust::Vec<OptionValue> parameters;
	for (auto &[key, value] : secret.secret_map) {
		auto &name = key.GetIdentifierName();
		if (value.IsNull() || value.type().id() != LogicalTypeId::STRUCT) {
			AppendParameter(parameters, name, value);
			continue;
		}
		auto &fields = StructValue::GetChildren(value);
		for (idx_t index = 0; index < fields.size(); index++) {
			auto &field_name = StructType::GetChildName(value.type(), index);
			AppendParameter(parameters, name + "." + field_name.GetIdentifierName(), fields[index]);
		}
	}
	CallRust([&] {
		options.apply_secret(secret.GetName().GetIdentifierName(), secret.GetProvider().GetIdentifierName(),
		                     std::move(parameters));
	});
}

} // namespace pailfs
